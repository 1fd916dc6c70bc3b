# Tests that failed by chance

One such failure in CI holds back everything else. So the Python tests were run again and again on a loaded machine, with every fatal signal traced.

| Test | Cause | Change |
|---|---|---|
| `test_a_center_with_another_charter_is_refused_by_name` | The test. A warning goes with the peer's next greeting, and the restarted center was healthy up to one redial before it greeted the witness | It waits for the witness's connections, and then demands the same |
| `test_a_replica_with_a_wrong_clock_judges_time_as_its_peers_do` | [The program](../runtime/absent-sibling-seconds-a-fast-clock.md) | None in the test |
| `test_a_federation_is_founded_and_changed_without_losing_a_solution` | [The program](../security/renewal-shuts-out-a-running-replica.md) | None in the test |
| `test_tied_rivals_stay_tied_when_the_third_replica_wakes` | Neither. A paused replica vanished in the second in which the shell that had started the run in the background ended. Two `sleep` processes showed the same: the stopped one got SIGHUP, but not under `setsid` | None |
| `test_everything_reads_back_after_each_mishap[operator]` | With about 100 runnable threads on 32 cores, three rounds of backup, `verify` and restore took over their 90 s. Nothing was lost. The whole test takes about 95 s on a machine that runs only CI | None |

Other models read the tests that are new since c6fd42d for states that they assume. None of these had been seen to fail.

| Test | It assumed | Now |
|---|---|---|
| `test_it_restarts_and_refills_with_no_call` | That a healthy replica is the new run. The old one serves for up to 2 s after it logs its restart, so it could pass the check and then break the submission. And that SIGSTOP acts at once | It waits for the new run to be ready, and for every thread to stop |
| `test_it_makes_its_folders_for_blobs_anew` | That a read ends before the restart | That read may lose its connection, and one after the refill must succeed |
| `test_a_fast_clock_admits_no_future_time_while_a_sibling_is_down`, `test_a_sibling_that_is_slow_to_connect_keeps_its_key` | That nobody is excused. After a write that was 200 ms late, their start would wait for the absent sibling | They wait until the center is in step |
| `test_a_backup_from_before_a_siblings_move_needs_no_absent_replica` | That a poll every 3 s has come within 4 s | It then has that poll made, and waits for it |
| `test_a_try_that_one_of_our_clients_gave_up_passes_no_later_registration` | That the read of ranks gets no 503, after which the client would write elsewhere | The proxy tries again |
| `test_a_quiet_follower_is_told_when_every_center_has_gone_back` | That a start of six replicas takes fewer places in the ledger than three lost snapshots did. It took one or two, and with three this expected failure would have passed | Thirty more snapshots are lost, and it waits until the new ledger is longer than the old |

`test_it_is_called_expired` assumed that the siblings had removed the expired file when the archive was given up. One that had not gave the file back, and the
read rightly got 200 for good. It failed 5 times of 5 on a crowded machine, and now waits for the siblings. Its assertions and limits are as before.

`test_replicas_that_may_have_missed_a_token_do_not_deny_it` took a logged connection for a meeting. It failed once, on a quiet machine: `recover` came 40 ms after the
connection, before the two replicas had answered each other's polls, and truly said so. It now waits until the replica awaits only the dead one.

`test_the_log_names_who_did_what_and_outlasts_a_machine` and `test_a_withdrawal_with_an_empty_id_does_not_pass_for_done` each failed once on a 503. A replica vouches
for its list of tokens only once it has asked its siblings, which it tries every 200 ms, so a call just after a first start can be told to try again. That happened in
10 of 250 starts, and in none of 250 after a first read of the list. The fixtures of both files now make that read.
