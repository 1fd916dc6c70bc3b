# A solution was shown, and healthy siblings denied it

`shown-solution-denied-by-healthy-siblings`. A model tester of the core's protocols found it. It is also K33.

**How it showed.** In a partition between the seal and the decision, one replica showed solution 2, and its siblings
then gave 404 for it and 1 as `latest`.

**Cause.** A replica showed a solution by ID even if no majority had taken the read position. It also remembered a
failed offer as if it had succeeded.

**Fix.** A solution, its state, its event and the status are shown only once a majority has the position; else the
answer is 503, or marked with `allow_stale`. Alone, that would have taken away from a parted replica every solution that
no client had read yet. So each replica now raises the position as soon as it learns of a solution, and when it has
caught up.

**Cost.** A replica that learns of a solution as or after it is cut off from its siblings gives 503 for it. The position
is synced once for each solution, read or not.

**Test.** `DeskTest.ASolutionThatTheSiblingsWouldDenyIsNotShown`, and
`tests/api/test_parted_replicas.py`.
