# A converter outlives the line that a study closed

`closed-converter-outlives-its-line`. It is what the fix of `study-closes-a-breaker-in-vain` left, and the model that
wrote that fix noted it. **It is still open.**

**How it shows.** If a study closes the breaker of a DC line's second converter, that line's outage leaves the first
converter's reactive power on.

**Cause.** The import makes a unit of a converter that runs alone, and the unit is no part of the line.

**What failed.** The unit was left out, so that `stop_line` in `idle_devices.cpp` ran the converter. The test then
passed, but the study of an IIDM converter's bay in `test_switched_bays.py` failed with `bad optional access`. Its cause
was not found, and the change was undone.

**A lead.** `stop_line` moves a terminal to another bus, while `select` in `selection.cpp` goes by the model's buses.

**Test.** `tests/importer/test_rare_states.py`, which is expected to fail.
