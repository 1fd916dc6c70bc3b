# Named tokens and the audit log

> Where do tokens and the record of who did what live, in a center of several replicas?

Only the last option of each table was built.

| Tokens in | Result |
|---|---|
| A file that the operator copies, like the three own | A machine that was missed takes a withdrawn token for ever. |
| The ledger | Staff's names would leave the center. |
| The replicated store | A restore brings a withdrawn token back. |
| **A list beside each replica's keys, which siblings merge** | Entries are only added and then withdrawn, so no order is needed. A majority confirms a change, and a start hears a majority first. |

A replica that keeps running while it is cut off still takes the tokens that it knows. Ending them all would take the
console's last solution from the control room in the very moment of the cut. A new machine begins with an empty list and
counts at once. So if it replaces one of two replicas that knew of a withdrawal, while the other is down, the third takes the
token until that one returns.

The client makes the token. Were the replica to, a call whose answer is lost could not be repeated.

| Audit entries in | Result |
|---|---|
| The submission itself | The same readings under another token would be a rival, and get 409. |
| The store, before the call is answered | One more synced write on a majority in every snapshot. |
| **A daily file at each replica in reach, after the answer** | No call waits. A crash between a write and its answer leaves no entry, until the client repeats the call. |
