# A lower outage rating was judged in MVA

`lower-outage-rating-is-judged-in-mva`. A model that tested 0.9.0 found it.

**How it showed.** A line at 103% of its current was published at 97%.

**Cause.** After an outage the highest limit counts, so a lower one went through `rate_c_mva`. For switches and in pandapower it held in the
base case too.

**Fix.** A limit may be `outages_only`. All three use that, and the rating of a tie is no longer public.

**Test.** `tests/importer/test_limits.py`.
