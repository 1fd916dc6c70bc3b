# Solved tap positions are passed over

`solved-tap-positions-are-passed-over`. A model that tested 0.9.0 found it.

**How it showed.** An export whose power flow had moved a tap was published at 0.907 pu for its own 0.991, with no remark.

**Cause.** The importer reads the position that the power flow began with, and not `solvedTapPosition` or `SvTapStep`.

**Fix.** A device that regulates stands at its solved position, rounded to a step. No power flow moves any other, so there a solved position that differs is
left over, and the stated one counts. Both kinds are listed. At first they were only listed, since either position may be stale: in four of thirteen public
files they differ, and other tools solve those from the stated one. But an export is a solved state, and its flows to non-members rest on its voltages.
That broke the test of the MicroGrid's cycles, whose IIDM files have new loads and taps beside the old results. So IIDM's results count only if some load still
has its solved power. A feed's history could tell which position has changed, but then a restart would change the answer.

With `--area`, the tap of a non-member's infeed was left out too. Once the charter shows that the tie is unpaired, it becomes a tap at the center's own end,
whose steps move the voltage behind the tie alike. The steps do not depend on the present position, so a move needs no model.

**Cost.** A feed now parses each SV that has positions. Whoever edits a regulating device's position in CGMES, or only that in IIDM, must edit or drop the solved one too.

**Test.** `tests/importer/test_positions_of_devices.py`.
