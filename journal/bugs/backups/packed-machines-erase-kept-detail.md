# Packed machines erase detail that their siblings keep

`packed-machines-erase-kept-detail`. Found by a model tester of the operator's tools.

**How it showed.** `detail_hours` was raised to a year on the machines, and not in the operator's folder. Two machines
were replaced in turn with packed folders. `pack` said nothing, and the states after old outages then got 410 at the
replica that had stayed too.

**Cause.** `lower_limit` compares only the limits whose names begin with `solution_`. It would also miss a default that
is lower than the running value, and `place` passes the siblings' settings only to an added replica, not to a moved one.

**Fix.** `pack` compares all four limits, with their defaults. A replica that moves gets its folder from `pack` too.

**Cost.** A machine that is meant to keep less detail than its siblings gets that limit after it is packed.

**Test.** `tests/cli/test_settings_of_new_machines.py`.
