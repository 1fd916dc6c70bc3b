# A new federation adopted the history of one leftover disk

`new-federation-adopts-a-leftover-disk`, found by a model tester of the core's protocols.

Eight empty replicas copied a rehearsal's ledger from the ninth, and told clients that new snapshots were published.
An empty log agrees with every history.

Counting heads cannot cure this: a federation that comes back from one backup looks the same. So the folder's owner
decides; see [the main entry](stray-disk-poisons-its-siblings.md). It is refused for another center key, and for other founders if the center has kept its key. A
folder with no name and no model shows nothing either way. Empty logs do not corroborate it, and it stops itself when a
quorum is empty, which costs the others `grace_s`.

The first version of that rule never fired, and the whole federation waited: it asked that nobody had agreed with the
replica, but a replica greets itself too.

What remains: a folder from an earlier run under the same keys and charter is followed, as a backup would be.

Tests, in `tests/cluster/test_stray_disks.py`: `test_a_center_that_keeps_its_key_cannot_bring_a_rehearsals_folder` and
`test_a_new_federation_does_not_follow_a_folder_of_which_nothing_is_known`.
