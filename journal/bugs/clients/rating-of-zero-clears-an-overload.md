# A rating of 0 cleared an overload

`rating-of-zero-clears-an-overload`, found by a model tester of studies and alarms.

**How it showed.** An overload is called cleared when its rating reads 0, though the flow has grown and nothing judged it.

**Cause.** "Not listed" counted as gone, but for six exceptions.

**Fix.** The report says which limits each line and bus had. `cleared` needs the element, energised, with that same limit. A line that is switched out
still clears its base-case overload: the design asked for a live line, but opening it is a real remedy. If only one of a tie's two ratings goes, the
other still judges it.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
