# A grown center answered the studies that it had refused

`grown-center-answers-studies-it-refused`. A model tester of the guards found it.

**How it showed.** With `studies_per_minute = 0` at three replicas, studies were done once there were five.

**Cause.** `place` copied only the retention.

**Fix.** It [also passes on](../commands/growth-triples-one-mistyped-retention-limit.md) `studies_per_minute`, `grace_s`
and `newest_protocol`.

**Test.** `tests/cli/test_growth.py`.
