# The refusals of a cut-off center raised no alert

`refusals-of-a-cut-off-center-raise-no-alert`. A model that tested 0.9.0 found it.

**How it showed.** A center that reached no neighbour refused snapshot after snapshot, and `tieline_snapshots_incomplete_total` stood still. It rose when the links returned,
so `TielineSnapshotRefused` fired once all was well.

**Cause.** The metric counted the ledger's records, and a provisional refusal has none yet.

**Fix.** A replica counts the refusal when it has saved it, and passes over the record that follows. It remembers each ID until then.

**Test.** `test_a_lone_centers_refusal_is_counted_at_once_and_only_once`.
