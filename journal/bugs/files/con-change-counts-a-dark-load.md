# A `.con` change of load counts a load behind an open breaker

`con-change-counts-a-dark-load`. It was found by a model tester of the changes of load in `.con` lists. **It is still
open.**

**How it shows.** A RAW bus has two loads of 100 MW, and one is behind an open breaker, in the export or in a study. Of
70 MW that are moved there, 35 arrive and 35 are lost load. A rise or fall of 70 MW is one of 35. With that load's
status 0, all is right.

**Cause.** `Movables::Editor` shares among the loads that are in service, whether or not their node is live.

**Test.** `tests/importer/test_lists_of_load_changes.py`, which is expected to fail.
