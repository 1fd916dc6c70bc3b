# The map left out DC lines

`console-map-leaves-out-dc-lines`, found by a model tester of the clients.

**How it showed.** The map's net flows leave out DC lines, so it shows 100 MW one way where 400 MW flow the other.

**Cause.** It added up the public AC ties.

**Fix.** A DC terminal names its `peer`, and the map and the outage's view add the center's own. The map says that it has only AC ties between others.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
