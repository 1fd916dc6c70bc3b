# The metrics misled after a start

Bug `metrics-mislead-after-a-start`, which a model had noted as two leads.

**How it showed.** `latest_published_snapshot` was 0 after a restart. An emptied replica counted every old refusal, which raised `TielineSnapshotRefused`,
and every old solution, which silenced `TielineNothingPublished`.

**Cause.** The metrics followed the entries that a run learnt, whatever their age.

**Fix.** The gauges are read from the ledger. Outcomes count once the replica is enrolled.

**Cost.** An outcome during a start is counted only by the siblings.

**Test.** `tests/node/test_stops_and_restarts.py`.
