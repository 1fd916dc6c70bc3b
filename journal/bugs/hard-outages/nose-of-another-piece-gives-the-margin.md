# The nose of another piece gives the margin

Bug `nose-of-another-piece-gives-the-margin`, found by the audit in 932005011 with narrow ranges, `branch-5`.

**How it showed.** A true collapse had a margin of 0.112. Its curve turns at 0.233.

**Cause.** No link reaches a turn. The corrections of a planned turn landed on another piece of the curve, which has a nose there. The voltages move at 4.5 pu on that piece, and at 0.09 on the true one.

**Fix.** A smooth nose lies twice as far away as the tangent says. One that lies over four times as far is now left to lockstep.

**What failed.** I first guessed that the turn's two sides lay on different pieces, and compared their speeds. Both were on the wrong one.

**Cost.** The 54 collapses of `case300` and 22 of a strained `case2383wp` take no exchange more.

**Limits.** With over 100 ties, or 1,500 loaded buses in the owner's area, lockstep is dear and the doubt is not raised. No such network has shown the fault.
[It is now raised at any size](../../decisions/hard-outages/searches-by-what-the-curve-shows.md).

**Test.** `test_a_nose_far_from_the_last_state_gives_no_margin`.
