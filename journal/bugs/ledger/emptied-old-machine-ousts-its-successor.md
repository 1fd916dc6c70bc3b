# A replaced machine that was emptied ousted its successor

Bug `emptied-old-machine-ousts-its-successor`, the rest of [a model tester's lead](crashed-old-machine-ousts-its-successor.md)
on the store.

**How it showed.** The old machine was stopped, emptied and started. It took the seat, and the new one exited.

**Cause.** Its claim to an earlier seat lay in the data folder, so it passed for a replacement itself.

**Fix.** A replica also keeps that slot in `keys/replica-N.seat`, with its machine's fingerprint. It claims it if the data
folder has none. A copy of the file on another machine has the wrong fingerprint. A machine whose settings folder is made
anew is a new machine, as it is for the store.

**Cost.** One small file, written in the background at each start.

**Test.** `test_it_exits_though_it_has_been_emptied_and_started_anew` in `tests/cluster/test_replaced_machine.py`.

**A later lead.** After every center has restored, the file [may name a slot beyond the
successor's](seat-from-before-a-restore-ousts-the-successor.md).
