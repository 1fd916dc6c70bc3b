# An outage was called connected past a dip that only its middle has

A reviewer built a network in which one plant stops at QMAX at a share of 0.2, and its bus sags by 0.015 pu until a second plant stops at QMIN and pushes it back. A feeder has its nose in that
dip. The lanes see only the end, where no voltage has fallen, and the test of switching plants passed, since the limits do allow one state. The state was a true root, but not `connected`.

The dip needs no plant that returns to its mode. A plain load beside the lost unit falls and rises just the same. So a rule about returning plants would have cured the example and not the kind.

`corners.cpp` now traces the switches in the linear model, with one exchange in a small table for each. Its rates are chosen so that the curve ends at the state that was found, so no start from
memory changes them. The four corners that lie furthest below the straight line each get one backward solve. The outage goes to the general path if a corner, beyond both ends of the curve,

- takes a bus half of the way to its lowest voltage,
- takes some mean of the X-nodes 0.004 pu down, or
- draws 0.05 pu more reactive power over some of the ties, which a neighbour's plant may not have.

I first judged each tie alone. That failed in 9 of the example's 122 cuts into up to three areas: there the first plant is a neighbour's, and only the sum of two ties turns back.

| Hard outages in one cold snapshot | Corners solved | Before | Each tie alone | Any part of the ties |
|---|--:|--:|--:|--:|
| A fifth of `faults-65k` | 160 | 34 | 34 | 36 |
| `strained-62k` | 50 | 62 | 62 | 64 |
| `west-10k` | 206 | 11 | 12 | 23 |
| `stitched-62k` | | 3 | | 6 |

The last column also has the doubt about a plant whose stiffness an outage nearly takes, which came at the same time.

It costs 3 to 5% of the fast path on `faults-65k`.

An area knows nothing of its neighbours' noses, so the last two limits are fixed. A smaller dip can still hide a nose in another area, at a bus with a magnification over 5 or so.
