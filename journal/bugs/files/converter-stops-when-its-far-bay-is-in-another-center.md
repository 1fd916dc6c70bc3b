# A converter stopped if the open bay was in another center

`converter-stops-when-its-far-bay-is-in-another-center`. A model that tested 0.9.0 found it.

**How it showed.** A bus that the converter holds at 1.02 pu was published at 0.936.

**Cause.** Between centers an open bay was only a dark end, which stops the whole line.

**Fix.** An end tells that it is switched off. The base case lists the other end among its terms, and that converter runs alone by the same
function as within one center.

**Cost.** The combiner learns that a bay is open, and not just dark. An outage that opens a bay still takes the whole line, in every cut.

**Test.** `tests/solver/test_bays_at_borders.py`.
