# A restart put a replaced model back

`restart-puts-a-replaced-model-back`. A model tester of the clients found it.

**How it showed.** A center edited its `model.m`, registered it, and then registered a correction from elsewhere. After `down` and `up` the first was in force again, without a word.

**Cause.** `up` registers files that have changed since its last run, and [a repeat now becomes the newest](replay-solves-a-withdrawn-model.md).

**Fix.** `last-up` also notes the center's list of versions. If that has changed since and already has the files' version, `up` keeps the
newest and says so. It also says when it does put an earlier model back. `submit --model` notes a folder's own files there too.

**A first try** noted only the model in force. A second model tester showed that A, B, A passed it, as `restart-undoes-a-rollback`.

**What that left.** A program that registered a folder's files over HTTP and rolled back, leaving the list exactly as it was, had them put back by `up`:
[up-undoes-a-rollback-over-http](up-undoes-a-rollback-over-http.md).

**Cost.** In that case `up` reads the files itself, to learn their version.

**Tests.** `test_a_restart_does_not_put_back_files_that_were_registered_and_replaced` and `test_a_restart_does_not_undo_a_rollback`.
