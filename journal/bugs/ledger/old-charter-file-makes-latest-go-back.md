# A folder from before a center grew made `latest` go back

`old-charter-file-makes-latest-go-back`, found by a model tester of the operator's tools.

A center grew from one replica to three. The first was rebuilt from its packed folder and its backup, took itself for the
whole center, and gave an old solution as `latest` for as long as the other centers were out of reach.

Its file and its disk agreed with each other, and its siblings were strangers to it, so nothing at hand could tell. Only
the ledger can: a run gets a seat under the charter in force alone. A center of one now gives `latest` only once it is
enrolled. Reads by ID and with `allow_stale` go on.

The cost: a center of one replica that restarts while the ledger is out of reach gives 503 for `latest` until it is back.
Larger sizes need no such rule for one old folder, since their old siblings then have another size and ignore it.

Test: `test_a_folder_from_before_the_center_grew_gives_no_old_latest` in `tests/cluster/test_charter_file.py`.
