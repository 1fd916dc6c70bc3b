# A restarted replica listed no studies

Bug `study-list-differs-between-replicas`, found by a model tester of the record of clients' requests.

**How it showed.** The replicas listed 0, 2 and 2 studies. In `study-vanishes-before-all-replicas-restart`, a restart in
turn lost a study altogether.

**Cause.** A replica learnt of a study only as it began, or when a client named its ID.

**Fix.** A list compares with a majority first. A replica also does so when its store has [the
end](restart-gives-a-study-two-results.md) of a study that it lacks, which covers a start and the end of a cut. Studies
are ordered by a rank in their order, so all forget the same ones.

**Cost.** A list takes a round trip among siblings, and is 503 without a majority. Health does not wait for the studies.

**Test.** `OneEnd.OutlastsRestartsInTurnAndNoReadSolvesAgain` and
`OneEnd.IsListedAtOnceByAReplicaThatWasCutOffAndNotWhileItIs`.
