# An outsider that is switched off stops the feed

`dark-outsider-stops-the-feed`. It was found by a model tester of the last fixes to the importer.

**How it shows.** With `--area` and `--watch`, a member opens the breaker that alone feeds a non-member. The SV rightly
has 0 kV there. Each such CGMES export is refused, with advice to export the SV, so the center submits no snapshot. An
open terminal at the member's end does the same, and so does an open breaker before a dark substation at the far end.

**Cause.** It came with the fix of `gap-in-an-sv-invents-a-flow`. `_cut_branches` calls a closed tie half solved if just
one end is in `unsolved_buses`. The dark node behind the open breaker is not, since it borrows its level's voltage. A tie
that an open switch or terminal leaves without a flow needs no voltages.

**Fix.** A node no longer counts as solved for borrowing its level's voltage, and a tie with an open end needs none. No
tester has tried this fix.

**Test.** `tests/importer/test_dark_outsiders.py`, the tester's own case, which failed without the fix.
