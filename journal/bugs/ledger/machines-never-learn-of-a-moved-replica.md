# Commands on a replica's machine went to old addresses

A model tester of the operator's tools found `machines-never-learn-of-a-moved-replica`. After a move and a growth, `status` on machine 0
warned of the old address for good, and `show` found no replica while three of five served.

**Cause.** The commands and the Python client took addresses from the folder's copies of the siblings' settings, which nothing
updates. It mirrors [the operator's stale charter](../commands/operators-folder-never-gets-the-charter.md).

**Fix.** They go through the charter's replicas. Settings count if their `address` is the charter's, or in the operator's folder,
where `place` writes them. Otherwise HTTP is at the port after the charter's, as `place` sets it.

**Cost.** None. A moved replica with another `http` than that still needs its settings copied.

**Test.** `test_every_folder_finds_the_replicas_after_a_move_and_a_growth` in `tests/cli/test_operators_commands.py`.
