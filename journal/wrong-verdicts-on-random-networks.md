# Wrong verdicts on random networks

Bug `wrong-verdicts-on-random-networks`, found by the project's own audit, which models wrote. It is cured only in part.

Networks of about 300 buses, rich in series capacitors, had false collapses and margins that were out by up to 0.36. Long steps took a
switchback for a nose. Only flat noses were probed, and these are steep: their tangents move a voltage by 0.26 to 0.5 pu over the outage.

[Probing every nose](false-collapse-depends-on-earlier-snapshots.md) of a modest network has these results, on the outages that were wrong:

| Seed | Now |
|---|---|
| 84000056, 84000534, 84000830 | Solved |
| 84000273 | Its three margins are within 0.01 |
| 84000457 | `undetermined`. Its nose is at 0.99998 |
| 84000462 | Of eight, four are solved, one margin is right, and two are `undetermined`. `branch-325` has 0.897, where the oracle's curve ends at 0.541 |

What is left:

- After a probe, long steps can pass over a second nose, as in `branch-325`. Lockstep from there would see it.
- A large network does not tell whether it has a series capacitor, so a steep switchback that is bracketed cleanly is not probed.
- The base case of 65100904 is still refused, and `generator-1` of 80685945 still ends in another state than plain Newton's.

`tests/bugs/test_wrong_verdicts_on_random_networks.py` stays marked as expected to fail.
