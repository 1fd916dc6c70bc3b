# A study with another was judged without that one's changes

`joint-study-is-judged-without-its-layers`. A model that tested 0.9.0 found it.

**How it showed.** A shared study raised a unit's PMAX from 200 to 500 MW. A study `with` it set PMIN to 250, and got 400: "PMIN is above PMAX".

**Cause.** The call judged the changes on the bare snapshot, while the attempt lays them over the forecast and the earlier changes.

**Fix.** If any of those may lie beneath, the call only parses the changes. The attempt judges the sum, as it did before.

**Cost.** Changes that contradict themselves then fail the study as `bad_readings`, and are no longer refused with their line.

**Test.** `test_changes_are_judged_on_top_of_the_earlier_ones` in `tests/study/test_study_inputs.py`.
