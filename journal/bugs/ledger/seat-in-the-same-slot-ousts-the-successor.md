# A seat in the same slot of another history ousts a successor

> Fixed. An equal slot passed for the holder's own disk. A claim now names the boot that took the seat as well.

Found by a model tester of the store.

**How it showed.** A replica was restarted just after the backups. Every center restored, that replica on a spare
machine. In six of eleven runs, the spare took its seat in the same slot as the old machine had. When the old one returned
emptied, the spare exited. When it returned running, both ran on.

**Cause.** A claim has only a slot to name the seat that it once held.

**Cure.** The greeting and the seat file also name the boot that took the seat. It is random, so two histories never share
it. The digest of the chain would do too, but a disk would have to store it for that slot, and the log already has the
boot. A seat file of 0.8.0 has no boot, and is judged by its slot as before. Taking every equal slot for a rival was
rejected: a machine that has lost power would wait until its old connections time out.

**Test.** `tests/cluster/test_seat_in_the_same_slot.py`.
