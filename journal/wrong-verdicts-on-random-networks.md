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
whose twin at 1.75 pu no lift reaches, nor one that is half as high again. That outage has moved from its kept case to the open bug's test.

## What is left

- The faults that [validation](../docs/validation.md#known-misses) lists. The other legal states, the shortfalls and the margins were not traced.
- 198014168 has a loop whose reactances cancel, and three sound roots. The curve from the flat model leads to one with 26 degrees across the loop and about 100 MW of losses.
  Preferring the root with the least losses should cure it, and was not tried.
- `branch-9` of 2393 with `--narrow-ranges` is solved in a small network. In a larger one the trials of plants miss that state.
  A relaxation and the central solver's attempts after them were tried, and missed it too.
- 84000225 was only reproduced: its outages end after six and eight exchanges on the general path.
- [A large network can pass over a turn](margin-of-a-large-network-passes-a-turn.md).
- The base case of 65100904 is still refused. Its loading folds at 0.75, and the oracle's root has the current round a resonant loop reversed. No cure was tried.
- `generator-1` of 80685945 still ends in another state than plain Newton's. The audit passes it.

The test no longer demands that 63404630 be solved. With its loads times 1.0001, an independent Newton solver finds a sound state with one plant regulating.
At 0.9999, 0.999 and 0.99 its limits do not settle. At 1 its answer could not be refined in the same limit states, and the oracle takes it for a lower root.

`tests/bugs/test_wrong_verdicts_on_random_networks.py` stays marked as expected to fail.
