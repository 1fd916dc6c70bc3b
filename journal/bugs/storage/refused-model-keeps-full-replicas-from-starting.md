# A model that got 507 kept full replicas from starting

`refused-model-keeps-full-replicas-from-starting`, found by a model tester of the store's fixes.

Two disks were full, so a new model was refused, and stayed on the third. A full replica that restarted had to copy it,
as it does every blob of an undecided record. It never became healthy, and so never erased anything.

The [earlier cure](full-disks-that-differ-never-restart.md) spared only submissions of refused snapshots. The rule behind it
is wider: a replica without room may go without any content that is not confirmed. A start voids its earlier votes, and a
new vote needs the blob. A write that had finished its votes is confirmed at its writer, where the second poll finds it.

No cost is known. Tests: `Witnessed.AFullReplicaStartsWithoutAModelThatWasNotConfirmed`, and
`tests/store/test_full_disks.py`.
