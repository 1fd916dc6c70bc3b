# An automatic split cut at a rated switch

`automatic-split-cuts-at-a-rated-switch`. A model that tested 0.9.0 found it.

**How it showed.** With very small areas, two like units of one plant made 300 and 200 MVAr.

**Cause.** A switch's ends could not be parted, but the branch that bears its rating could, and became a tie.

**Fix.** A branch of no impedance at a switch's node cannot be parted either.

**Test.** `test_no_border_parts_a_rated_switch`.
