# A stand-in finds no base case

Bug `stand-in-finds-no-base-case`: an advisory study of a published snapshot, with that snapshot's own equivalent, failed as `diverged`.
It is cured.

**Cause.** Where a tie is open at one end, the area at the closed end carries the other half as a shunt, so its equivalent includes that
charging. The stand-in turned it into a load, and the base case then gave it the shunt again. Every such estimate had half a line's
charging too much. In the network that showed it, the extra 5 Mvar took the only plant to its lower limit.

My first guesses were the stand-in's phase shifters and the network's series capacitor. A dump of the stand-in showed a flow of exactly
zero at both open ties, where the charging should have been.

**Cure.** The shunt is taken out of the equivalent's flow and Jacobian first. That is also right when the neighbour has closed its end since.

**Test.** `tests/study/test_advisory_studies.py` now also compares the estimate with the published flows.
