# A load that was removed is moved

`con-moves-a-removed-load` was found by a model tester of the core.

**How it showed.** `REMOVE LOAD 1 FROM BUS 3` and then `MOVE 70 MW LOAD FROM BUS 3 TO BUS 2` added the removed 50 MW at
bus 2. If bus 3 had a second load, only that one was moved.

**Cause.** With no load left running, `_shared_out` in `con_actions.py` lists them all. `work_load` in `moves.cpp` goes
by the snapshot's status, and does not know what the outage has taken out.

**Fix.** Removed loads are not listed. If none is left, the statement sheds 0 MW, so nothing is moved.

**Cost.** The mirror case, a move to a bus whose loads the outage has all removed, dropped the moved load. The model has
nothing to carry it, so such a list is now refused by name.

**Test.** `tests/importer/test_moved_loads.py`.
