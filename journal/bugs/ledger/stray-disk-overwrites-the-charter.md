# A stray disk wrote a foreign charter over federation.toml

`stray-disk-overwrites-the-charter`, found by a model tester of the core's protocols.

A replica on a rehearsal's folder saved that ledger's amendment as `federation.toml`, and every replica that shared the
file then failed to start. It had saved on its own disk's word alone.

A foreign folder is now refused; see [the main entry](../storage/stray-disk-poisons-its-siblings.md). A passed-over disk with a rival amendment is not, so the file is also written
only once the ledger is corroborated. Until then the replica runs under that charter in memory, and stops when it meets
the others. The cost: a replica that missed an amendment saves it a moment later, in its next run.

Test: `test_a_passed_over_amendment_does_not_replace_the_charter` in `tests/cluster/test_stray_disks.py`.
