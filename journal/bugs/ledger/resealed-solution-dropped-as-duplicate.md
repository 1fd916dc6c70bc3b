# A solution that was sealed again was dropped as a duplicate

Bug `resealed-solution-dropped-as-duplicate`, found by a model tester of the core's protocols.

**How it showed.** A center recovered while the combiner's `published` waited behind other records. It sealed again, the
ledger then stood idle, and the snapshot ended `late`.

**Cause.** The backlog ignored a record with the kind and subject of a waiting one, although the rules by then excluded
that one.

**Fix.** A solution takes the place of the waiting one of its snapshot. It also [no longer
waits](../snapshots/refusals-starve-new-snapshots.md) behind models and refusals.

**Cost.** None.

**Tests.** `Backlogged.ASolutionThatWasSealedAgainTakesThePlaceOfTheWaitingOne`. The test in `tests/ledger/test_catching_up.py` now mostly
ends before the seal is voided.
