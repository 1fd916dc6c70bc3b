# A non-member's plant of 6 MW carried 90

`small-plant-abroad-carries-a-pocket`. A model that tested 0.9.0 found it.

**How it showed.** The outage of a center's only infeed was solved, with 90 MW from that plant.

**Cause.** Any unit beyond a tie made it a source without limits.

**Fix.** The importer states each boundary's range. [Megawatts decide who carries an
island](../../decisions/files/megawatts-make-pockets.md).

**Test.** `tests/importer/test_sizes_of_outsiders.py`.
