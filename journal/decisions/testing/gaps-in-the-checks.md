# Gaps in the checks, and which are closed

A model reader listed the checks that were loosened after a failure, or that see less than they seem to. This is the state
of those about the history checker, the simulators, the privacy audit and the cluster tests. K72 and K75 to K77 concern
the solver's audit, and are not judged here.

| Row | Gap | State |
|---|---|---|
| K74, K78 | Large runs were unchecked, or are of earlier commits | Open: they were not repeated here. |
| K79 | `--strained` allows any `diverged` | Open, since the history checker solves nothing. No run in CI uses that option. |
| K80 | A last state's share was held only to 0 to 1 | Narrowed: it may not pass the margin by more than 0.05. A forgery tests that. |
| K80 | A paused center may be `unreachable`; 503 for a solution only told of; no refusal of an ID that only absent centers had | Left: the interface forbids none. A paused center cannot be reached, and only 404 is ruled out. |
| K80, K84 | The checkers solve nothing; the history checker sees no sync, fork or override | Open, and stated in the docs. The solver's audit, the simulator and `test_old_disks.py` cover these apart. |
| K81 | No fault covers format 1, or expiry among different rosters | Open. |
| K82 | Nothing caught a combiner that does not compare manifests | `Seals.ThatRestOnAnotherManifestThanItsOwnersAreNeverPublished` demands the comparison. |
| K82 | Spin's bounds; the storm replaces gone machines | Open. Two centers of three take 6 GB. The storm replaces only those that a start rightly waits for. |
| K83 | Four fields never crossed the privacy audit | `Traffic.HoldsNoMarkInRoundedJacobiansNorTheirChanges` sends three through it, and no mark showed. `limits_id` still does not cross. |
| K83 | Hashed, scaled or summed marks pass | Open, but for a unit's headroom and for names. |
| K85 | `.ci/run` was not run whole | Not judged here. |
| K86 | Tests skip without cases, namespaces or tools | Left: each skip names what it lacks. |

`test_long_full_minority_refuses_snapshots` no longer stopped the full replica's ledger, which lived on the reserve that it
gives up. The test now takes that room too, and fails unless the ledger stops. It stopped at position 2,075.

## A state that is legal only within the setpoints' tolerance

`solve_study --random 5287 1 --controls unkind` faults `branch-10`, whose exact curve turns at a group's limit at 0.988 of the outage. The published state is not `connected`.
It meets the audit's own equations, with that group at its limit and its bus 3e-7 pu on the wrong side of the setpoint, where 1e-6 is allowed.
The audit asks for 3e-8, and its Newton steps go back and forth across the limit. So the state is within the promise, and the audit was left as strict as it is.
