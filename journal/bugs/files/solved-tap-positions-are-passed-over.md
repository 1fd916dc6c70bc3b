# Solved tap positions are passed over

`solved-tap-positions-are-passed-over`. A model that tested 0.9.0 found it.

**How it showed.** An export whose power flow had moved a tap was published at 0.907 pu for its own 0.991, with no remark.

**Cause.** The importer reads the position that the power flow began with, and not `solvedTapPosition` or `SvTapStep`.

**Fix.** Open. Each tap and shunt whose two positions differ is now listed, wherever the solved state is read; a feed reads a
plain SV only with new equipment. Taking the solved position was not done, since either may be the stale one. In four of thirteen
public files they differ, and other tools solve those from the stated position. Whoever edits a position in an export leaves the
old solved one beside it, and the file's voltages still fit that. A feed's own history might tell which has changed.

**Test.** `tests/importer/test_positions_of_devices.py`, with one test marked as open.
