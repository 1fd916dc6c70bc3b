# A center that grew from one replica copied no expired detail

`grown-center-copies-no-expired-detail`. A lead of a model tester of the operator's tools.

**How it showed.** A lone replica archived a solution, whose detail then expired and was still served. The center grew to
two, and both were healthy. The first machine was replaced, and the detail got 410.

**Cause.** A replica read only [the notes of its own index](emptied-replica-copies-no-expired-archive.md), and a newcomer
has none.

**Fix.** What a lone replica spares goes into notes that every replica reads. A newcomer counts such files as history, so
it votes before it has copied them, and is healthy only afterwards.

**Weighed.** Having every replica copy whatever a sibling has spared would fill those without an archive past their
limits for ever. A lone replica's files are a fixed amount.

**Cost.** Each later replica holds those files in its data folder until it archives. Release 0.7.0 copies the notes and
ignores them, so nothing is gated.

**What stays as it is.** Detail that is first spared once the center has grown is kept by the replicas that archived
it, as in any center where only some archive. That includes a center that grew under 0.7.0. The manual says so.

**Test.** `tests/store/test_files_on_one_disk.py`.
