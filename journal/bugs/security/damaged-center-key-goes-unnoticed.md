# A replica with a damaged center key was healthy

`damaged-center-key-goes-unnoticed`, found by a model tester of the operator's tools.

With one bit of `keys/center.key` flipped, a replica gave outages other keys, refused a repeated submission, registered
the model a second time for its whole center, and aborted. Nothing compared the key with anything.

A data folder now [names the key](../storage/stray-disk-poisons-its-siblings.md), so the start is refused. With an empty folder, the
store's messages tell: each has a fingerprint of the key, and one that differs is ignored and logged as
`event=other_center_key`. That replica is never healthy. It costs 10 bytes in each of those messages.

Test: `test_a_replica_with_a_damaged_center_key_never_serves` in `tests/cluster/test_stray_disks.py`.
