# Some fields that only steer a solve still cross

Open bug `steering-fields-cross-in-every-snapshot`, from the project's own audit and a model tester's review of privacy.
All of these fields stand in `docs/privacy.md`, but are neither an equivalent nor a tie quantity.

| Field | State |
|---|---|
| `SlackRange` | [Coarse](slack-range-gives-away-a-unit.md), and close only near its end |
| `Jacobian.id` | [A hash of just what is sent](wrong-outage-after-a-kill-among-unlike-processors.md) |
| `reference_turn_by_slack` | [Gone](outage-angles-out-by-four-tolerances.md), for a power of two |
| `no_load_angles`, `stored_voltages` | Open. They cross in every outline, and serve only a base case's later starts. Asking for them then needs a start that can wait for an exchange |
| `sag`, `has_series_capacitor` | Open. The conductor ranks roots and chooses its searches by them |
| `allowed_part`, `nose` | Open. Both have more bits than a step's length needs, but `allowed_part` lands a step on a limit, so its rounding must be tried on the random networks |

No cure was tried for the open ones. The test is `tests/bugs/test_steering_fields_cross_in_every_snapshot.py`, which
covers the two that cross in every snapshot.
