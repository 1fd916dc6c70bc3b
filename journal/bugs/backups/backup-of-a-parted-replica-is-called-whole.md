# A backup of a parted replica was called whole

`backup-of-a-parted-replica-is-called-whole`. A model tester of the operator's tools found it.

**How it showed.** A replica had missed a model and seven solutions, and was out of reach of its peers. `backup` there
exited 0 with no remark. A center restored from it lacked all of those, though they were older than the backup.

**Cause.** "Whole" was measured by the same disk's ledger, which was behind too.

**Fix.** `backup` first asks the replica for its health, which needs no token. One that runs and is not healthy within
10 s is refused. `--allow-behind` is for the last replica of a center, which cannot be healthy and most needs a backup.

**Not cured.** A replica that is stopped or hangs is still copied as it is, now with a remark. Copying a stopped replica is
a proper use, and its machine has neither the address nor the token to ask a sibling.

**Cost.** A center whose health is 503 for another reason needs the option.

**Test.** `test_a_replica_that_cannot_know_what_it_has_missed_is_not_backed_up`.
