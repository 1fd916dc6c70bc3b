# A new federation starts as the old release

Open. `new-federation-starts-as-the-old-release` was found by a model tester of the core.

**How it showed.** A RAW file of four areas was imported with a `.con` list that sheds load, split and started. In 3 of
10 tries `up` failed with "needs protocol version 9", and so did every later `up` of that folder. It always happens if
one center starts after the others are healthy. A model that is taken gets its first solution by the rules of 0.7.0.

**Cause.** A cold start needs only three quarters of the centers. `VersionGate::joining` counts a replica that has not
answered as supporting no version, so the first record activates the oldest. Only a solution activates a later one, and
there is none without a model.

**Test.** `tests/importer/test_new_federation.py`, which is expected to fail.
