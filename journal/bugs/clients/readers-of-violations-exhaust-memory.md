# Readers of a long list of violations exhausted the memory

`readers-of-violations-exhaust-memory`. A model that tested 0.9.0 found it.

**How it showed.** One read of 950,000 violations takes 0.5 GB. With 24 at once, under a cap of 2 GB, the kernel killed a replica, and then the sibling that the
readers turned to. Streams with alarms passed the readers' queue by, and 60 of them took 1.4 GB.

**Cause.** Reads were admitted by count, and their bytes counted only once the text was built. No answer with `lists` was shared.

**Fix.** `ReadRoom` finds from the stored findings what a read may take, and lets it wait until that fits in 384 MiB, or a quarter of the free memory. One always runs.
Areas, cases, alarms, causes, constraints, summaries, trends and the reads of studies all go through it. Equal reads of an area share one answer. A stream's
patience with a summary does not run while reads wait for room, or it would tell of no alarms where there are most.

Gating only the building of the report would have been one place in `Archive`. But a read holds its report while it waits for its next step, so 18 of them would still have held 18 reports.
Holding the room until the text is sent would let one slow client stop all others, so past 384 MiB of different answers under way a reader still gets 503.

**Result.** The script's 24 readers all get their answer, and no replica is killed.

**Cost.** A small read waits behind the large ones that came before it. The last answer with a choice is kept for 10 s. A comparison reserves by the later of its two solutions only,
and the live list's own pass, of which one runs, reserves nothing.

**Test.** `test_many_readers_of_long_lists_take_little_more_than_one` in `tests/api/test_large_reads.py`.
