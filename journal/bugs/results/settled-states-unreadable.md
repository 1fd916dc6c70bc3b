# Settled states could not be read back

Bugs `settled-state-unreadable-after-a-wide-phase-shift` and `settled-state-unreadable-beside-a-short-tie-section`, found by a model tester of the models. A solved, settled state answered 500.

**Cause.** A read sets out from the base voltages and each group's level. Only states on a list of dangers were read on trial, and moves of taps and shunts were not on it.

**Fix.** Both paths try the read of every state in which the area has moved a device, and store it whole if that fails. So they do where a group has changed its mode: always on the general path, and on the fast path
if a stiff link pins its bus. Trying it for every such group took the anchors from most later bounds. Each trial costs about one solve of the area.

**Test.** `ASettledState.*`.
