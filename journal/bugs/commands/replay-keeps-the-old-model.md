# A running replay kept a replaced model

`replay-keeps-the-old-model`. A model tester of the clients and files found it.

**How it showed.** After a new model was registered, `replay` went on submitting against the old one.

**Cause.** It asked for the versions once.

**Fix.** It asks before each snapshot, outside the time that it reports.

**Test.** `test_a_running_replay_takes_up_a_new_model`.
