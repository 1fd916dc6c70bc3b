# Disks that filled a snapshot apart never became healthy again

`full-disks-that-differ-never-restart`, found by a model tester of the store's fixes.

A center's disks filled one after another. The operator set a retention limit and restarted each replica, as the guide
says. Two never became healthy, so nothing was erased and `latest` was 503 at all three.

The last disk with room had taken the submission of a snapshot that was then refused. A start copies every blob that
fewer than a majority hold, could not store that one, and began again for ever. The test of the
[earlier fix](retention-cannot-free-a-full-disk.md) filled all disks at one instant, which leaves no such blob.

A start now goes without a blob if its own disk refuses it, the snapshot has been refused, and no submission of it is
confirmed. It copies it later, when there is room. With room, a start copies all that it did before.

The cost: such a submission could still be confirmed by a writer that had its votes before this replica lost its disk.
It would then have one copy too few until there is room. Its snapshot is refused, so no solution rests on it.

A full replica still waited for room if it lacked a confirmed blob while a sibling was down, and its center then served
nothing. It now serves as a new replica does: with all records, and with 503 for its health until it has the blobs.

Test: `tests/store/test_full_disks.py`.
