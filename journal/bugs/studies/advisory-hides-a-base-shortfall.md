# An estimated base case lacked headroom

`advisory-hides-a-base-shortfall`, found by a model tester of the views.

**How it showed.** 91 MW more load met 70 MW of headroom, and the study was done with no caution.

**Cause.** Only outages were checked for using the doubtful half of a stand-in's headroom.

**Fix.** The base case is checked too, and is then `undetermined` in the cautions. The stored outcome has that reason in
`base_case_refusal`, with no failure. Failing the study was dropped: it would refuse a base case that takes 300 MW of a
true 490.

**Cost and limits.** The equivalent cannot tell which it is. Release 0.7.0 shows such a study without the caution.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
