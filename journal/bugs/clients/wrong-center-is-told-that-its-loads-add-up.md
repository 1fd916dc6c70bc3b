# The wrong center was told that its loads add up

`wrong-center-is-told-that-its-loads-add-up`, found by a model tester of earlier leads.

**How it showed.** A large center whose load is 200 MW wrong is told that its loads add up and to ask its neighbours, though imbalance_mw is -200.

**Cause.** "Within the tolerance" was worded as "add up".

**Fix.** If the imbalance explains over half of the ties' differences, the warning gives it.

**Test.** `tests/api/test_whose_data.py`, which fails with 0.7.0.
