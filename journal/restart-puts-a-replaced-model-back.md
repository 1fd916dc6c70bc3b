# A restart put a replaced model back

`restart-puts-a-replaced-model-back`. A model tester of the clients found it.

**How it showed.** A center edited its `model.m`, registered it, and then registered a correction from elsewhere. After `down` and `up` the first was in force again, without a word.

**Cause.** `up` registers files that have changed since its last run, and [a repeat now becomes the newest](replay-solves-a-withdrawn-model.md).

**Fix.** `last-up` also notes the model then in force. If the center has changed models since and already has the files' version, `up` keeps the
newest and says so. It also says when it does put an earlier model back. Noting the files in `submit --model` would have missed the other clients.

**Cost.** In that case `up` reads the files itself, to learn their version.

**Test.** `test_a_restart_does_not_put_back_files_that_were_registered_and_replaced`.
