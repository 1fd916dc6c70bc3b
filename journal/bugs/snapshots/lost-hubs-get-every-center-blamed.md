# Failing hubs got every center blamed

Bug `lost-hubs-get-every-center-blamed`, found by a model tester of the core.

**How it showed.** The hub froze 2 s before a deadline, and the refusal named all six centers. In
`dead-hub-gets-healthy-centers-estimated`, the advisory study took them all as absent.

**Cause.** Silence behind a failed hub counted as the absence of a center.

**Fix.** `Link::untried` holds from when the first hub owes a receipt until direct links have had their time. Such a
center is not accused, unless its absence began while the hubs worked. A center that refuses alone does so on time, and
fixes its list once the links are tried. No advisory study starts without an untried center, or one that a sibling still
hears.

**What failed.** At first only silence was excused. The new test then failed on a busy machine: the centers had not
heard each other's announcements either, and all were named for that. A center that has not submitted is now named by
its own admission in that case.

A center's first answer still listed healthy ones now and then, which was put down to crowded machines. The simulator
showed it without load: a peer that had dialled first counted as tried at once. A new link now has its time too, and so
has the next hub after one falls silent (`FailingHubs.*` in `tests/round/hubs_test.cpp`).

**Cost.** A center that froze with the hubs [went unnamed](frozen-center-hides-behind-failing-hubs.md) at first.

**Test.** `test_hubs_that_fail_just_before_a_snapshot_get_no_other_center_blamed_or_estimated` in
`tests/cluster/test_hubs.py`, and `Hubs.APeerIsUntriedFromTheirFailureUntilThereWasTimeToConnect`.
