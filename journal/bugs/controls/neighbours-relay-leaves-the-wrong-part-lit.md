# Neighbours relay leaves the wrong part lit

A model tester of the named models found `neighbours-relay-leaves-the-wrong-part-lit`. A part that a relay cut off after
another center's outage went dark, though it was the main part: 110 MW were lost for 70.

**Cause.** The relay's center weighed that part against all that it kept tied, whether or not that survived.

**Fix.** It tells the owner that there is such a part, as an outline does in the base case. Unless all of its tied
pieces survive, the settled stage is `undetermined`, which is the cost. No center can yet solve another's untied part
for an outage.

**Test.** `tests/solver/test_what_schemes_cut_off.py`.
