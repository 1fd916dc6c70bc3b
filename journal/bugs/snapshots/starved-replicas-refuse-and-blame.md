# Starved replicas refuse snapshots and blame running centers

Bug `starved-replicas-refuse-and-blame`, found with a model tester's recorder, at loads of 150 to 240 on 32 cores.

**How it showed.** Under faults of minorities, two runs had 22 refusals and 60 failed studies. Two refusals called running
centers unreachable, and five changed their reason.

**Cause.** Probably that a probe waits for a core longer than the deadline allows, which a survey cannot tell from a pause.
Four simulated centers with a paused replica each still publish on a hundredth of a core per replica. On half of that, nine
of ten seeds call a running center unreachable.

**What failed.** Lifting the cap of 2 s on the patience for a probe left the same nine seeds failing. The bug is open.

**A profile.** In the simulated scene, most messages are the ledger's: centers duel to excuse their paused replicas, with waits
that are capped far below the delays. The hub's center is then so far behind that it does not testify.

**The change of reason.** The recorder also saw one in a storm of faults, on a calm machine. By the code, a center can refuse alone after it has
testified, or while a quorum concludes without its word. The ledger then cannot know of the reason told. No cure was tried.

**Test.** `test_starved_replicas_blame_no_running_center` in `tests/round/test_open_load_bugs.py`. It shows the blame, and
not the change of reason.
