# An advisory study missed the trip of the slack's heir

`advisory-misses-the-trip-of-the-slacks-heir`, found by the model that worked on the views.

**How it showed.** With the reference unit off, the largest unit tripped. The estimate kept the slack in its center, and
a tie was 400 MW out.

**Cause.** The last choice was kept whatever the present units had done since. A larger unit that started, or a split,
was missed likewise.

**Fix.** The conductor asks each present center whether its units may have changed the choice. That one bit follows from
two surveys that any study may already make. If so, the study fails as `no_equivalent`.

**Cost and limits.** One more round trip, only while an island has no reference unit. Before protocol 9 the others
cannot be asked, and such a study fails.

**Test.** `tests/study/test_what_estimates_miss.py`.
