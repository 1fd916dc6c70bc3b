# Disks that stayed full got snapshots refused

Bug `long-full-minority-refuses-snapshots`, found by a model tester of the core's protocols.

**How it showed.** After 2,048 records, a replica with a full disk held up each snapshot that it combined for a quarter
of the deadline. Four in a row got one refused.

**Cause.** Its ledger had stopped learning, so it proposed for a slot long past. Nothing told the rounds.

**Fix.** A replica whose ledger has no room is stranded, and so the others pass it over. That holds for a disk that
hangs or is read-only as well.

**What remains.** Such a replica still keeps a round for each snapshot whose outcome it cannot learn, within the bounds
on rounds.

**Cost.** Its siblings do its share of the work.

**Tests.** `LongFullDisk.HoldsUpNoSnapshotThatItWouldCombine`, and the test in `tests/store/test_full_disks.py`.
