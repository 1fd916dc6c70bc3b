# Tests that failed by chance

One such failure in CI holds back everything else. So the Python tests were run again and again on a loaded machine, with every fatal signal traced.

| Test | Cause | Change |
|---|---|---|
| `test_a_center_with_another_charter_is_refused_by_name` | The test. A warning goes with the peer's next greeting, and the restarted center was healthy up to one redial before it greeted the witness | It waits for the witness's connections, and then demands the same |
| `test_a_replica_with_a_wrong_clock_judges_time_as_its_peers_do` | [The program](absent-sibling-seconds-a-fast-clock.md) | None in the test |
| `test_a_federation_is_founded_and_changed_without_losing_a_solution` | [The program](renewal-shuts-out-a-running-replica.md) | None in the test |
