# Wrong verdicts on random networks

Bug `wrong-verdicts-on-random-networks`, found by the project's own audit, which models wrote. It is cured only in part.

Networks of about 300 buses, rich in series capacitors, had false collapses and margins that were out by up to 0.36. Long steps took a
switchback for a nose. Only flat noses were probed, and these are steep: their tangents move a voltage by 0.26 to 0.5 pu over the outage.

[Probing every nose](false-collapse-depends-on-earlier-snapshots.md) by a relaxation cured some, but left false collapses in 84000056 and 84000248, and a last
state past its nose in 92000021. A probe that used up its exchanges left the `collapse` standing.

## The cure for outages

Long steps now decide only a root that they reach without passing a fold. In a modest network with a series capacitor everything else is decided in lockstep from the base
solution, with whole Jacobians, and the limit on a modest area went from 500 buses to 1,500. In a large network a probe that uses up its exchanges shows nothing.

A margin could also name a nose that lay beyond a jump of up to 0.04 pu (K18). The nose before a jump of over 0.02 pu now gives the verdict, unless a solution
follows. The audit had allowed jumps of 0.06 pu and 0.2 of the share, and now allows 0.022 and 0.003. It also faults a state that is further than that from the connected one.

| On 112 networks of about 300 buses, the outages without a solution | False collapses or last states | Solvable, but `undetermined` | CPU-s | MB |
|---|--:|--:|--:|--:|
| Before | 2 | 17 | 151 | 9,400 |
| Lockstep at every nose | 0 | 0 | 222 | 11,800 |
| That, with [an extent for the search of limit states](collapses-flood-the-links-of-a-small-network.md) of 2.5 MB | 0 | 0 | 94 | 4,100 |

The 202 collapses of case1951rte in six areas, at 1.12 times its load, took 73 CPU-s and 1.1 GB with that extent, where they had taken 30 CPU-s. None changed its verdict.
In a drawn study of case_ACTIVSg2000, calling exhausted probes `undetermined` took their number from 3 to 9. Lockstep as the last resort took it to 0.

I first gave it to modest networks without a series capacitor too. Each collapse of a synthetic study of 800 buses then took 65 exchanges and 6 MB, where it had taken
2 and 8 kB, for the same verdict, and snapshots took twice as long between distant replicas. `Effort.AnOutagePastCollapseIsMostlyJudgedByItsOwner` had failed for just that
reason, and I had taken it for an old budget.

I had expected `branch-325` of 84000462 to come out at the oracle's 0.541. Lockstep gives 0.896, as the probes did, by one jump of 0.016 pu at 0.541.
By the oracle's own rule that is a switchback, but its search does not find it in 3,000 limit states, so the audit still faults it.

Tests: `HardOutages.OfAModestNetworkCollapseOnlyWhereLockstepDoes`, `HardOutages.OfAModestNetworkKeepALastStateThatLiesBeforeTheNose` and
`HardOutages.OfALargeNetworkWithFewTiesAreSolvedInLockstepIfNothingElseDecides`.

## Lower roots whose twins lie above 1.5 pu

`branch-19` of the kept case 311718 was published at 0.598 pu as twinless. One attempt had found its twin, at 1.83 pu, and dropped it as implausible. Now such a twin
is published in its place if it has headroom, and otherwise the outage is `undetermined`. Whether Newton's method found it depended on the borders, so a third start closes the lifted buses'
angles toward the base case's. With that start alone 311718 came back again, so all three are tried. Test: `NetworkOfAnySize.PublishesNoLowerRootThoughItsTwinIsImplausible`.

A twin above 2.12 pu, whose nose is above 1.5, still leaves the lower root standing. Refusing those is no way out: every central solver gives them for four outages of `strained-62k`
and `europe-13k`, and the acceptance check demands them. The oracle, which had passed any twin above 1.5 pu, now has the same bound. It then faulted `busbar-19` of 170098126,
whose twin at 1.75 pu no lift reaches, nor one that is half as high again.

A lift of twice the height does reach it, and so does the old one with the angles turned against their response. That turn would distort a large network everywhere, so a root now passes as
twinless only after a last start 2.5 times as high. A failure from there shows nothing. In every pocket of `continent-250k` that took 40 CPU-s for its solved
hard outages in place of 29, so a pocket gets it only if no bus falls from below 0.8 pu. That start at once published 2.81 pu for a root of 0.88, on the cut where the conductor
saw only an X-node below 2.12 pu. So each area now says itself whether a bus is out of reach, in one more bit. It costs up to 20 exchanges for a twinless root outside a pocket.
Test: `NetworkOfAnySize.PublishesNoLowerRootWhoseTwinOnlyAHigherLiftFinds`.

## An outage that was 4.5e-4 pu out

In `generator-151` of 84000225, the losses of the reference unit's own area take 99% of what it adds. A tie mismatch of 4e-6 pu then stands for 4e-4 pu of slack, and the next step moves no X-node.
The step of the slack was not tested, and now must be under 3e-5. Test: `SlackError.DoesNotHideBehindTheLossesOfItsOwnArea`.

## Other legal states

Of the five that were known, two came from the fast path, which hands a small area with a series capacitor on only if a voltage has moved by 0.05 pu. In both a plant had gone from one limit to the other.

| An outage is also handed on if | Of those two, still wrong | Solved on the general path, in 200 networks | In case300, cut six ways |
|---|--:|--:|--:|
| Never | 2 | 7,298 | 47 |
| A plant switches and a voltage moves by 0.02 pu | 1 | 7,441 | 62 |
| The same, by 0.01 pu | 0 | 7,683 | 80 |
| Any plant switches | 0 | 8,555 | 142 |
| A plant crosses its range, which was chosen | 0 | 7,333 | 47 |

In 5,000 small networks no count of the audit changed. In 30 with 250 more buses, one outage of 19,500 became `undetermined`, in a snapshot whose collapses had used up its bound on work.
Tests: the kept cases in `plant-crosses-its-range-in-the-lanes`.

In the other three the curve turns back at a limit. In 320007158 and 340002590 lockstep jumps by 0.009 and 0.014 pu, and the oracle goes on in other limit states. In 198004343 lockstep follows the curve round its turn, and
the oracle, which cannot, jumps. No rule says which jump is the connected one, so neither was changed.

`generator-1` of 80685945 was wrongly listed. Trying all its limit states centrally gives three legal ones. Plain Newton's, from 0.987 to 1.077 pu, has its only plant at QMIN, and sinks to 0.32 pu with a tenth of the load.
The one that is published, from 0.941 to 1.029 pu, has the plant regulating and every voltage rising, so it is the answer. The test now demands it.

## What is left

- The faults that [validation](../../../docs/validation.md#known-misses) lists.
- Where a `shortfall` should be a `collapse`, five of the six known outages do have a sound root that lacks the headroom. Lockstep leaves their curve undetermined, and the search's root then gives the verdict.
  The sixth, 98014664, passes the oracle's nose by a switchback of 0.006 pu. Neither verdict claims a solution. 330001363 is [cured](nose-at-a-voltage-too-low-to-follow.md).
  In 411023538, 411037199 and 421015601 no plant holds a voltage, and the curve is all but vertical. In 198021759 and 340011587 lockstep takes a jump of under 0.007 pu that the oracle does not find.
- In 198012544 one step of lockstep passes a fold, and ends at a limit from which the curve leads on.
- 198014168 has a loop whose reactances cancel, and three sound roots. The flat model's determinant has the other sign than the right root's, so the direct solve stops at a fold, and the curve leads to a root with 26 degrees across the loop.
  Running the central solver's five attempts as well, to prefer the root with the least losses, was tried. All five end at the same root.
- The base case of 65100904, which has such a loop too, is solved or refused by the cut and the last digits of its loads. An independent Newton solver
  found no root from 100 starts.
- `branch-32` of 411006210 is solved on the fast path, which tests no root. Plants on both sides of two series capacitors end in limit states in which bus 96 falls by 1.4 times
  the setpoints' rise. The ordinary state's magnitudes are within about 0.005 pu. A cure would hand on every outage that switches a plant in such an area, and was not tried.
- `branch-10` of 421041995, a series capacitor, is solved between 0.93 and 1.06 pu. The oracle's curve leads to a root between 0.75 and 1.21 pu. The cause was not traced, and no cure was tried.
- `branch-9` of 2393 with `--narrow-ranges` is solved in a small network. In a larger one the trials of plants miss that state.
  A relaxation and the central solver's attempts after them were tried, and missed it too.
- [A large network can pass over a turn](margin-of-a-large-network-passes-a-turn.md).

The test no longer demands that 63404630 be solved. With its loads times 1.0001, an independent Newton solver finds a sound state with one plant regulating.
At 0.9999, 0.999 and 0.99 its limits do not settle. At 1 its answer could not be refined in the same limit states, and the oracle takes it for a lower root.

These stay in `tests/solver/test_verdicts_of_hard_outages.py`, marked as expected to fail.
