# Listing a breaker loosens a voltage limit

A model tester of the models found `listing-a-breaker-loosens-a-voltage-limit`. Listing a closed breaker gave a
violation a bay's name, or the limit 0.95 for 0.99.

**Cause.** One piece's row stood for the bus, with that piece's name and limit.

**Fix.** `by_true_buses` gives the row the tightest limit and the first busbar. A looser piece that passes its own limit
makes no new violation where the bus's true one is standing.

**Test.** `tests/solver/test_longer_outage_lists.py`.
