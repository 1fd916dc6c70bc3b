# A nose is probed before it counts

Bug `false-collapse-depends-on-earlier-snapshots`, found by a model tester of the solver. Its cure is also that of
[`margin-depends-on-the-last-snapshot`](margin-depends-on-the-last-snapshot.md), and of a part of
[`wrong-verdicts-on-random-networks`](wrong-verdicts-on-random-networks.md).

## How it showed

In case3120sp with two series capacitors as ties, the loss of branch 54 was a `collapse` at 0.90. After one lighter snapshot the same
readings gave `solved`, which is right.

## The cause

The history only decided whether the fast path closed. On the general path, long steps bracketed a nose at which the voltages hardly
moved. Such a nose was probed, by a relaxation just beyond it, but that had to stay within 0.04 pu at every step, and had only what was
left of 40 exchanges. However it ended, the `collapse` stood. Which of the two stopped it here was not traced.

## The fix

- A probe has 40 exchanges of its own. If the limit on bytes denies it those, the outage is `undetermined`.
- A nose is also probed if an area has met a fold of its own, or the bracket took over eight exchanges. A modest network probes them all.
- Those probes, and all in a modest network with a series capacitor, may move far on the way, since only their end counts. A nose that
  is met after a jump is `undetermined`, since it may be another curve's.
- A probe that ends on the lower branch goes on to that root's [upper twin](../base-case/low-root-published-and-kept.md). With loads that differ by 1e-7,
  23 of 40 probes of this outage failed, and all that were traced ended there. Starting again from the base solution left five.
- A nose at the whole outage is `undetermined`, as in lockstep.

I first made every probe that used up its 40 exchanges `undetermined`. In case1951rte at 1.12 times its load, that took 15 of 23 true
collapses: past a nose at a limit the plants keep switching, and the relaxation never gives up by itself.

Relaxing beyond every nose of a large network was not built. At a true nose it takes about 12 exchanges in which every area is factored,
where the 37 collapses of `strained-62k` now take 57 in all.

## Cost

| Study | CPU-s of its collapses in a snapshot, before | Now |
|---|--:|--:|
| `stitched-62k`, `strained-62k` | 0.1, 4 | The same, since none is probed |
| `west-10k` | 0.3 to 0.8 | 0.5 to 0.8 |
| `europe-13k` | 1.6 to 3.1 | 2.8 to 5.3 |
| case1951rte in 6 areas at 1.12 times its load | About 20 | 30 |

These are single runs of `solve_study` on a busy machine. In 48 random networks of about 300 buses, all 178 collapses stand as before.

## Tests

`tests/solver/test_verdicts_of_hard_outages.py`, `HardOutages.AreNoCollapseAtANoseWithAStateJustBeyondIt` and
`HardOutages.InLongStepsAreNoCollapseAtTheWholeOutage`.
