# One small unit got a fed area's exports refused

`small-unit-gets-a-fed-area-refused`. A model that tested 0.9.0 found it.

**How it showed.** Five of six solved exports were refused, and one was 0.005 pu off.

**Cause.** A unit at its limits had to take up the rounding of the file's voltages, since the ties were fixed loads.

**Fix.** [Megawatts decide who carries an island](../../decisions/files/megawatts-make-pockets.md). Units within 1% of their PMAX carry no
island either, which covers an area that exports all that it can make.

**Test.** `tests/importer/test_sizes_of_outsiders.py`.
