# A seat from before a restore ousted the successor

`seat-from-before-a-restore-ousts-the-successor`. [A lead](emptied-old-machine-ousts-its-successor.md) of a model tester
of the store.

**How it showed.** A machine's seat file named slot 68. Every center restored a far shorter ledger, and the machine was
replaced. When it was started with an empty data folder, its successor exited. With a file from before the backup, the
old machine exited, as it should.

**Cause.** Only a slot before the holder's counted as a replaced machine's.

**Fix.** So does a later slot that the judge's ledger has reached, since that would have seated the caller if it were of
this history. A slot beyond the judge's ledger proves nothing, since the judge may lag. Such a caller is turned away
while the holder is connected, but is not ended. One that has enrolled is let in, as before.

**Guessed wrong.** The lead said that a cure needs the history's identity in the file and the greeting. No message or
stored form changed.

**Cost.** The old machine waits, and exits only once the ledger has passed its slot. A starting successor cannot call a
replica that both lags and is still connected to the old machine, until that has caught up.

**What stays as it is.** If both machines were seated in the very same slot of the two histories, the caller passes for
a restart of the holder.

**Test.** `test_it_exits_though_it_was_seated_in_a_history_that_a_restore_has_undone` in
`tests/cluster/test_replaced_machine.py`.
