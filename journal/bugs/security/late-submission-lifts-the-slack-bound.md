# Readings for a refused snapshot lifted the bound on the slack

`late-submission-lifts-the-slack-bound`. A model that tested 0.9.0 found it.

**How it showed.** A center submitted made-up readings for a snapshot that had been refused without it. 100 studies of that snapshot
then moved the slack from 0 to 0.38, and gave five of a neighbour's eight units.

**Cause.** The bound counted from the same study without changes, and so from readings that the asker had chosen and nobody had published.

**Fix.** [The span follows from a published solution](../../decisions/snapshots/a-span-in-place-of-a-censor.md), and binds a study without changes too.

**Tests.** `test_readings_for_a_refused_snapshot_are_bound_like_changes` in `tests/study/test_slack_bound.py`, and
`tests/study/test_limits_beyond_the_span.py`.
