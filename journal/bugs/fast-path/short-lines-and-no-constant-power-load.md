# Short lines were wrong where all load is shunts

`short-lines-and-no-constant-power-load`. A model tester found it, among the public bug reports of other tools.

**How it showed.** A line showed 197 MW for 315, and its overload was missed.

**Cause.** The per-unit base was sized by PD, QD and PG alone. It came out tiny, and with it the least impedance came
out above that of real lines.

**Fix.** Shunts, charging, DC terminals and fixed reactive outputs count too.

**Test.** `test_short_lines_share_a_load_of_shunts_by_their_impedances`.
