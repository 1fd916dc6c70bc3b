# Named tokens and the audit log

> Where do tokens and the record of who did what live, in a center of several replicas?

**Partly superseded** by [Notes in the store](../storage/notes-in-the-store.md).

Only the last option of each table was built.

| Tokens in | Result |
|---|---|
| A file that the operator copies, like the three own | A machine that was missed takes a withdrawn token for ever. |
| The ledger | Staff's names would leave the center. |
| The replicated store | A restore brings a withdrawn token back. |
| **A list beside each replica's keys, which siblings merge** | Entries are only added and then withdrawn, so no order is needed. A start hears a majority first. |

A replica that keeps running while it is cut off still takes the tokens that it knows. Ending them all would take the
console's last solution from the control room in the very moment of the cut.

At first a majority confirmed a withdrawal. A model tester rolled back one of the two replicas that knew of one, and paused the other:
the third took the token again. Now only all replicas confirm it. One that could not be confirmed can still lapse in that way for a
token that reads or submits. To end that too, a start would have to hear every sibling, as it now does for admin tokens, and one dead
machine would stop the submissions after a power cut. Or the ledger would have to witness withdrawals, as it does for the store.
The same tester replaced the machines one by one and was left with an empty log, so replicas now copy the days whose sizes differ.

The client makes the token. Were the replica to, a call whose answer is lost could not be repeated.

| Audit entries in | Result |
|---|---|
| The submission itself | The same readings under another token would be a rival, and get 409. |
| The store, before the call is answered | One more synced write on a majority in every snapshot. |
| **A daily file at each replica in reach, after the answer** | No call waits. A crash between a write and its answer leaves no entry, until the client repeats the call. |
