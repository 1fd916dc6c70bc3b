# One outage among small units made a snapshot late

Bug `one-outage-among-small-units-makes-a-snapshot-late`, found by a model tester of the models. The outage took 3,000 small units to their limits.

**Cause.** A link inverted a triangular factor over all those plants, and then found all eigenvectors of a matrix of that size, whose rank is that of the ties. No deadline can stop that.

**Fix.** The few sums are solved for directly, and a QR step takes them to the size of the ties first. That outage then took 3 s. One Cholesky factorisation is still cubic, so a link with over 2,048 plants
in an area fails before any of it, and is halved. Budgets and the deadline act between links.

**Cost.** Where more plants than that switch at one moment, the outage is solved but not `connected`. It takes 2 s with 3,000 units and 9 s with 10,000, on a busy machine. A sparse test would lift that bound, and was not tried.

**Test.** `ThousandsOfSmallUnits.ReachTheirLimitsInOneOutageWithinTheCycle`.
