# A seat in the same slot of another history ousts a successor

> Open. An equal slot passes for the holder's own disk.

Found by a model tester of the store.

**How it showed.** A replica was restarted just after the backups. Every center restored, that replica on a spare
machine. In six of eleven runs, the spare took its seat in the same slot as the old machine had. When the old one returned
emptied, the spare exited. When it returned running, both ran on.

**Cause.** A claim has only a slot to name the seat that it once held.

**Test.** `tests/cluster/test_seat_in_the_same_slot.py`.
