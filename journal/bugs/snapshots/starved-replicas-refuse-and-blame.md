# Starved replicas refuse snapshots and blame running centers

Bug `starved-replicas-refuse-and-blame`, found with a model tester's recorder, at loads of 150 to 240 on 32 cores.

**How it showed.** Under faults of minorities, two runs had 22 refusals and 60 failed studies. Two refusals called running
centers unreachable, and five changed their reason.

**Cause.** Probably that a probe waits for a core longer than the deadline allows, which a survey cannot tell from a pause.
Four simulated centers with a paused replica each still publish on a hundredth of a core per replica. On half of that, nine
of ten seeds call a running center unreachable.

**What failed.** Lifting the cap of 2 s on the patience for a probe left the same nine seeds failing. The bug is open.

**Test.** `test_starved_replicas_blame_no_running_center` in `tests/round/test_open_load_bugs.py`. It shows the blame, and
not the change of reason.
