# The trial passed a start that then failed

`trial-passes-a-start-that-fails`. A model that tested 0.9.0 found it.

**How it showed.** A taken port, a folder that cannot be made, or a list of tokens that others can read gave no warning, and
ended whole centers at the activation.

**Cause.** The trial had its own short list of what a start needs, and watched only `.key` and `.pem` files.

**Fix.** [Only an operator's start reads settings](../../decisions/runtime/only-an-operators-start-reads-settings.md), so the
port and the folder no longer change. The trial and a run share `require_fit_to_run`, and any change in `keys/` brings a trial.

**Test.** `test_a_list_of_tokens_that_would_stop_a_start_holds_the_upgrade_back` and
`test_staged_settings_wait_for_the_operators_restart`, in `tests/cluster/test_restarts_that_nobody_chose.py`.
