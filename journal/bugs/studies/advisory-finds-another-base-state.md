# An advisory study finds another base state

`advisory-finds-another-base-state`, found by the model that worked on the views. A model tester of the core saw a
voltage 0.038 pu out in another network, which was not traced.

**How it showed.** In 1 of 250 random networks, a tie was 0.39 MW from the published flow. Two of its three ties are
series capacitors.

**Cause.** Not proved. The stand-in has the published flows at the published voltages, so that state solves the study
too. The solve does not start there, and the stand-in holds no voltage behind a capacitor, so it seems to reach another.

**Fix.** None. A condenser of negative stiffness was tried, and put the tie 2.5 MW out. Starting from the last
solution's boundary voltages has not been tried.

**Test.** `tests/study/test_estimates_of_random_networks.py`, which is expected to fail.
