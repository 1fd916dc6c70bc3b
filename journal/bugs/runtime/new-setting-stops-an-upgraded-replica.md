# A new release's setting stopped an upgraded replica

`new-setting-stops-an-upgraded-replica`. A model that tested 0.9.0 found it.

**How it showed.** Before the activation, `warning_percent` passed the new program, and the earlier one then refused it and
exited.

**Cause.** The program that stands in judged the settings a second time, by its older list.

**Fix.** A stand-in passes over keys that it does not know, and its status says that they wait. The patch of 0.9.0 passes over
them too, though 0.10.0 adds none.

**Test.** `test_a_stand_in_passes_over_a_later_releases_setting`, in `tests/cluster/test_restarts_that_nobody_chose.py`.
