# Solutions were not in full precision

`solutions-lost-digits`. It is K71, from the project's own records.

**How it showed.** Flows had 9 digits, mismatches 2, and voltages were rounded, though the interface promises full
precision.

**Cause.** They were cut to save storage; see [what is kept for good](../../decisions/results/what-is-kept-for-good.md).

**Fix.** Every number is stored to its last bit. The columns are the same, so the format is too, and the reader of the
rounded form stays for stored data.

**Test.** `PackedResults.*`, whose numbers now have all their digits.

**Cost.** The 42 replicas of `stitched-62k` keep 4.9 MB of a snapshot for good, where they kept 3.3 (`bench.kept`).
