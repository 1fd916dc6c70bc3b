# Plants that switch, across borders

> How is dQ/dV of all areas' plants tested, if no area may list them?

**The problem.** A curve can turn back at a reactive limit, and Newton's method still finds a legal root beyond the turn. If dQ/dV of the plants that
switch has a positive definite symmetric part, that cannot happen to first order. A central prototype showed that the test area by area misses real turns. But the whole matrix
has a row for each plant, and no list between centers may be longer than the ties explain.

**The form that crosses.** Definiteness is the sign of Σ dQ dV/V, which does not change if some plants take Q as their input and others V. So the factors
in the present limit states serve, and nothing is factored again. An area brings its own block to a sum of squares, turns the coordinates to
the principal axes of their effect on its ties, and sends those that matter: at most one for each of the 4n + 1 numbers that its n ties exchange.
The conductor solves the boundary system once for each. On 200 random networks, the verdict across 1, 2 and 5 areas is that of the whole matrix.

| Option | Result |
|---|---|
| Each area's block alone | Misses two real turns in kept case 62694 |
| One bound for each area, summed | Not built. A plant beside a tie takes nearly all of such a bound, and a capacitor makes the boundary system indefinite |
| The inertia of a boundary-sized matrix from each area | Not built: 4n + 1 times the bytes of one mixture, whatever the number of plants |
| **A few mixtures of plants** | Kept |

## On the fast path

The steps have every switched plant's response already. Only the owner's lost lines have to be eliminated.
`west-10k` is the worst case: a typical outage switches 19 plants at its owner, and as many mixtures come from other areas. Its batches, in snapshot 1:

| | MB | CPU s |
|---|--:|--:|
| No test | 22.3 | 4.6 to 5.4 |
| Told in every exchange | 48.3 | 14.5 |
| Told again only when another plant has switched | 35.9 | 10.9 |
| Four bits in place of six, and axes by an eigensolver in place of QR | 38.9 | 8.6 |
| A loose outage 8 times as finely, not 100, and told once | 30.2 | 8.1 |
| With the plants that come near a limit, below | 34.1 | 8.8 to 10.7 |

Times are single runs on a crowded machine. I expected a higher threshold for negligible mixtures to help. Four times as high left out only a sixth: these plants do stand at the ties.
The fourth row has more bytes than the third because its precision followed the weight of a loose outage. `stitched-62k` goes from 10.8 to 11.9 MB, `strained-62k` from 9.8 to 10.6, and
`europe-13k` stays at 22.6. Their times differ by less than the noise. The test hands on one more outage of `west-10k`, and one of `strained-62k`.

**The tangent is never seen at the other areas.** They are asked at the owner's solution, where its own plants have switched. In kept case 17561 a neighbour's plant
reaches its setpoint only while the owner's, across a capacitor, still holds. Sending the tangent too would add to every question. Instead a plant near a capacitor, or in an area with few plants,
is tested if it has moved by a quarter of its distance from a limit. At an eighth, that handed on nothing more in the four studies. On the fast path of 6,000 random networks,
four states off the curve became none. But an eighth handed on 108 of the 204 outages of one test network, and a half lets the test of two areas' plants fail.
A quarter passes both, and 1,000 random networks audited in full show no fault with it.

**The old guard** handed on, in an area of up to 100 buses with a capacitor, a plant that crossed its range, or a switch with a move of 0.05 pu. Idle buses turned it off.

| The guard | Result |
|---|---|
| Deleted | Kept case 4116540 passes a turn. Two plants there are joined by a resistive link, and the base voltages say little |
| In every area | Hands on 507 more outages of `stitched-62k`, 753 of `strained-62k` and 315 of `west-10k` |
| Only the crossing, for plants near a capacitor | Hands on 104 more of `strained-62k` and 92 of `west-10k`, and misses 4116540 |
| **In an area with up to 32 plants** | Kept |

## Which plants a link tests

In 710013682, `branch-29` was published as connected 0.0012 pu from the curve's end. Two plants at QMIN face each other across a capacitor, and
whichever holds its voltage first pushes the other away from its setpoint. The plan ended with one, and the curve takes the other. That one was at its limit at both ends, and the
tangents brought it from 0.00067 to 0.00005 pu of its setpoint, so it was left out of a matrix that it would have made indefinite.

| Option | Result |
|---|---|
| A guard band, as on the fast path | Not built. It has no reason for its width, and misses a plant on which two large effects cancel |
| Follow the linearised curve from limit to limit | Not built. Across borders that takes an exchange for each limit |
| **The worst order of the causes** | Kept |

A plant's output changes by a sum: the tangent's part, one part for each plant that has switched, and a rest. Those of one sign, added up, bound it
in whichever order they act, if each acts in one direction. The solves are those that the matrix needs anyway. This includes the earlier trial of each tangent from the other end.
Other areas' plants count as one cause, in the rest. No count of the audit changed in 600 small networks and 2,000 with narrow ranges, with every outage on the general path.
