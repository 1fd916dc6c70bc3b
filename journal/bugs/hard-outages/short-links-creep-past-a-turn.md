# Short links crept past a turn

Bug `short-links-creep-past-a-turn`, found by run 6 of the closing audit in 916025741, `branch-21`. The oracle was right.

**How it showed.** The outage was `connected`, though its curve turns at 0.978. There the voltage of a plant at QMIN passes its setpoint, so slowly that it stays within the band of the limit rules to the end.

**Cause.** The links saw that plant and failed, and were halved until each was shorter than 1e-4 of the outage. So short a link was excused from the test of the limits, for the sake of plants that hand over at one moment.
About 250 of them in a row reached the end. The floor under which a plant counts as unmoved was suspected first.

**Fix.** An area is not excused if none of its plants switches, and one goes further into that band. The outage has the same state, and is not `connected`.

**What failed.** Excusing only areas in which a plant switches. That also stopped a plant that starts at the edge of its limit state and moves away, and left 916002737, `generator-32`, `undetermined`.

**Test.** `test_short_links_do_not_creep_past_a_turn`.
