# A done study turns failed

A model tester's recorder once read a study as `done`, and then got 409 for its results at a sibling: "area-2 has no readings for
snapshot 37". That center had them. Links between single replicas were being cut at the time. It is cured.

**Two causes.** A delegate that did not know of a submission declined as `lost`, and if its siblings were out of the conductor's
reach, that counted as the center's word. Besides, siblings that are parted each conduct the study, and each kept its first outcome.

**Cure.** A delegate says `no_readings` only after it has read a majority's logs, and is otherwise asked again. Results outrank a
failure. They are shown once a majority has them, and a failure is shown only while a majority has none. A replica that reaches no
majority answers 503. A study that was shown as `failed` can still turn `done`, when a parted sibling returns with results. To exclude
that too would take consensus, for no gain to the user.

**Nearby.** A study of a snapshot with ties to a center that has left failed as `tie_disagreement`, which sent the operator looking for
a fault in the data. It is now `center_left`.

**Tests.** Three scenes in `tests/study/study_test.cpp`, and one in `tests/cluster/test_joining.py`. All failed before.
