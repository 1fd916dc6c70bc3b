# Sound studies failed beside a neighbour on 0.7.0

Bug `old-neighbour-gets-sound-studies-refused`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** Studies that either release solves alone failed as `unbalanced` in a mix, and as `rate_limited` at old siblings.

**Cause.** 0.7.0 declares no room for the slack, which was read as none.

**Fix.** The bound holds once protocol 9 is active, whatever the age of the studied snapshot.

**Cost.** Until then a center can probe its neighbours' units, as it could by rolling back to 0.7.0.

**Test.** `tests/cluster/test_studies_in_an_upgrade.py`.
