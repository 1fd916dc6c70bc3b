# A new federation starts as the old release

Bug `new-federation-starts-as-the-old-release`, found by a model tester of the core.

**How it showed.** A RAW file of four areas was imported with a `.con` list that sheds load, split and started. In 3 of
10 tries `up` failed with "needs protocol version 9", and so did every later `up` of that folder. It always happens if
one center starts after the others are healthy. A model that is taken gets its first solution by the rules of 0.7.0.

**Cause.** A cold start needs only three quarters of the centers. `VersionGate::joining` counts a replica that has not
answered as supporting no version, so the first record activates the oldest. Only a solution activates a later one, and
there is none without a model.

**Fix.** Before any solution or amendment, the record that seats the last founder activates the version that all seats support. Counting only
the replicas that have answered would shut out a founder that still runs 0.7.0.

**Cost.** Until every replica has started once, the federation keeps the old version, as it does for any replica that is down. A federation of
0.7.0 that has never published, and has a replica that never ran, loses its way back when that one starts as the last to be upgraded.

**Tests.** `Founding.TakesTheVersionOfAllOnceTheLastFounderHasStarted`, and `tests/importer/test_new_federation.py`.
