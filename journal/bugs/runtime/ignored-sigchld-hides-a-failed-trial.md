# An ignored SIGCHLD hid a failed trial

`ignored-sigchld-hides-a-failed-trial`. A model that tested 0.9.0 found it.

**How it showed.** Under a launcher that ignores that signal, a slip in the settings held nothing back, and the activation ended
the replicas.

**Cause.** `waitpid` gave -1 and left the status at 0, which read as a pass.

**Fix.** `take_up_process` gives the signal its default, and only a child that was seen to exit with 0 has passed.

**Test.** `test_a_failed_trial_counts_though_the_launcher_ignores_children`, in
`tests/cluster/test_restarts_that_nobody_chose.py`.
