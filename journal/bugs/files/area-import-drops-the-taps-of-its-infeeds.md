# An area's import dropped the taps of its infeeds without a word

`area-import-drops-the-taps-of-its-infeeds`. A model that tested 0.9.0 found it.

**How it showed.** A distribution center's bus settled below its band, with no device and no remark.

**Cause.** A tie's tap belongs to the center at its from end. It was dropped before the controls that are left out were listed.

**Fix.** Every tap control that the cut takes away is listed, as a control that watches another area is. The tap still does not
step: a half that arrives has no ratio of its own. That needs each center to state its own winding, like
`turned-transformer-loses-its-tap-changer`.

**Test.** `test_a_neighbours_tap_that_holds_an_own_bus_is_listed`.
