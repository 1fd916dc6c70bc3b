# A crash left a change out of the audit log

`crash-leaves-a-change-out-of-the-audit-log`. A model tester of the guards found it.

**How it showed.** A replica was killed while it added an admin token. The token worked everywhere, and no log had the
call.

**Cause.** The entry was written after the call.

**Fix.** Every write passes `WriteGate`, which saves the entry first and completes it afterwards. Most calls wait for
its confirmation. Snapshots and models wait only for this replica's disk, since the entry goes to the siblings ahead of
their own writes. Withdrawals, `recover` and certificates wait a second at most.

**Tried or weighed.** Waiting for the confirmation before a snapshot too would add a round trip and the slowest
sibling's sync to every cycle.

**Cost.** One more sync before a submission is stored, and one more confirmed write for each call.

**What remains.** A submission could lack its entry if the entry's message to a sibling were lost, the submission's were
not, and the called replica then lost its disk.

**Test.** `tests/api/test_write_gate.py`.
