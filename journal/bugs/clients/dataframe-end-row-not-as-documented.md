# A DataFrame's end row was not judged as documented

`dataframe-end-row-not-as-documented`. A model tester of the clients and connectors found it.

**How it showed.** A frame closed by `frame.loc["end"] = ...` raised a bare `TypeError`. The manual still allowed `end` in any place.

**Cause.** The client sorted the labels before it looked at anything else, and those did not compare.

**Fix.** Only numeric labels are sorted. The manual and the changelog give the rule and the step. A row after `end` is still refused
without `complete=True`: that is how [a cut file joined to a whole one](dataframe-rows-after-end.md) shows.

**Test.** `test_a_dataframe_from_a_file_that_was_cut_off_is_refused`.
