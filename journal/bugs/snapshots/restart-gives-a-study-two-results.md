# A study had more than one end

Bug `restart-gives-a-study-two-results`, found by a model tester of the record of clients' requests.

**How it showed.** After a restart, replicas gave 4.40 and 12.09 MW under one ID.
`done-study-turns-failed-after-restarts`, `failed-study-turns-pending-and-done` and `cut-gives-an-advisory-two-results`
had the same cause.

**Cause.** Replicas agreed only on whether a study was done, and in memory. One that had restarted solved it again, with
a new deadline.

**Fix.** An outcome is only a proposal, with a random tag. A majority takes it into memory, and then Paxos on two notes
of the store chooses one tag. A replica that finds a tag written solves nothing, and a read says `pending` only after a
majority has shown none. If all holders of the chosen outcome have restarted, the study is gone, and is never solved
anew. A restarted replica takes its siblings' deadline. Release 0.7.0 copies such notes and ignores them, and its
outcomes count as proposals.

**What failed.** Two designs were dropped on paper. Votes in memory alone must give a pending study up whenever two
replicas restart close together. Results as expiring blobs would outlast a stop of all, but need a new kind of record in
the store's expiry, repair and backups, and no promise asks for it.

**Cost.** Each study waits for two confirmed writes at its end, and leaves two small rows for good. A center whose disks
are mostly full ends no study. Without a majority a pending study is 503.

An end that the ledger could not witness needed [one more rule](../studies/unwitnessed-end-is-replaced.md).

**Test.** `tests/study/one_end_test.cpp`, whose last test reads at every replica under seeded faults, and
`tests/study/test_advisories_during_a_cut.py`.
