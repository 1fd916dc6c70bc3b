# The activation emptied a center that had staged new folders

`activation-empties-a-center-with-a-staged-folder`. A model that tested 0.9.0 found it.

**How it showed.** A center gave its three replicas a new `data_dir`, to restart them in turn. Another center's upgrade came
first. All three then served from empty folders, and confirmed other readings for a confirmed ID.

**Cause.** The hand-back read the settings anew.

**Fix.** [Only an operator's start reads settings](../../decisions/runtime/only-an-operators-start-reads-settings.md). The
folder's links are pinned too.

**Test.** `test_staged_settings_wait_for_the_operators_restart` and `test_a_link_to_a_new_volume_waits_too`, in
`tests/cluster/test_restarts_that_nobody_chose.py`.
