# Listing a breaker moves the slack

A model tester of the models found `listing-a-breaker-moves-the-slack`. Once the outage list named the reference unit's
breaker, that unit made 0 MW for 301, and two overloads vanished.

**Cause.** A listed switch stays a branch, and only one piece of the bus then had the reference's type.

**Fix.** `ReferenceBays` gives each unit its reference rank and its share of the slack from the closed switches of each
state. Marking the pieces once for each snapshot was the first idea. It would have left a unit at the reference after
its coupler had opened, where a snapshot with that coupler open does not. Cost: an outage that parts a running unit from
the reference takes the general path. Two reference buses of equal rank in one center are still ordered by their pieces,
which only turns the angles.

**Test.** `tests/solver/test_longer_outage_lists.py`.
