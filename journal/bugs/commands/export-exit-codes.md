# export gave the wrong exit codes

`export-exit-codes`. A model tester of the clients and files found it.

**How it showed.** A pending snapshot gave 1, and a full disk 2.

**Cause.** `export` lacked `show`'s look at the snapshot's state, and every failure to write counted as bad input.

**Fix.** Both commands share that look. A full disk or a failing one is a failure, for every command. The tables are
written beside their places and renamed at the end, and an empty `--contingency` is refused: both were leads, and both
were real.

**Test.** `test_the_exit_code_tells_a_pending_snapshot_from_a_full_disk`,
`test_an_export_that_fails_leaves_the_earlier_tables` and `test_a_refusal_writes_nothing`.
