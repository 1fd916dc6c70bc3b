# A backup from before a sibling's move made that sibling wait again

Bug `old-backup-revives-a-move`, a lead of a model tester of the core, which a model helper reproduced.

**How it showed.** Replica 2 moved and caught up. Later came a power cut that replica 1 did not survive, and replica 0 was restored from a
backup older than the move. Replica 2 waited for replica 1, and so the center stayed down.

**Cause.** The backup listed replica 2 on its [old host](../ledger/replaced-machine-serves-an-old-latest.md), and nothing told that from a process which runs there now.

**Fix.** A stay on a host has a name, its tenure, which siblings store with the host. A start that sees no move keeps the tenure that
they list. One that has moved takes a new one, and if all siblings have answered it records the earlier ones as ended. That
spreads with every page, and an ended tenure is no sign of a move. A process that has not caught up has no tenure, so nothing ends it.

| Option | Verdict |
|---|---|
| `restore` drops the hosts | It misses old disks that are not backups, and loses the guard where two disks were restored. |
| The mover remembers the hosts that it has left | Unsafe once it has gone back to one. `Witnessed.AReturnToAnEarlierHost*` holds that. |
| A count of moves | The highest count may be lost with one disk, and is then used twice. |

**Found on the way.** A replica with an empty disk learnt a healthy sibling's host only from that sibling's next poll, up to 3 s later. If the
sibling was cut off in that time and replaced, the replacement did not wait. A page now also names its sender's host.

**What is left.** A move under an override ends no tenure, nor is a backup covered that was taken while the sibling was starting. Those wait as before.

**Cost.** Each replica stores 8 bytes for every move. Pages list hosts only for a starting replica, which made up for the longer
entries: with them `Vault.AnIdleCenterSendsLittleAndWritesNothing` failed.

**Tests.** `tests/store/test_moved_replicas.py`; `Witnessed.ASiblingsDiskFromBeforeAMove*`, `.AMoveStaysSettled*` and
`.ASiblingThatLostItsDiskLearnsWhereThoseRunThatItPolls`.
