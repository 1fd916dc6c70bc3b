# Listing a breaker changes reactive shares

A model tester of the models found `listing-a-breaker-changes-reactive-shares`. Three equal units with no range made 22,
22 and 45 MVAr once the third's breaker was listed.

**Cause.** An unlimited plant's key was divided among its pieces, and not among its units.

**Fix.** The key goes by units. That alone is not exact where a piece has a limited unit beside an unlimited one, so the
report shares the plant's total anew. Still inexact: where such a plant shares a remote bus with others, its total can
differ once a piece is at its limit.

**Test.** `tests/solver/test_longer_outage_lists.py`.
