# A replaced machine with a full disk never exits

`full-old-machine-never-exits`, found by a model tester of the operator's tools.

**How it showed.** A replica's disk was full through 3,200 ledger records, and its machine was replaced at the same address. When its link returned it ran on,
with 503, and the two took each other's connections: the successor lost 450 to 1,100 in 30 s. All snapshots were published, in 1.3 s against 0.5 s.

**Cause.** A process learns of its successor from the `joined` record, and takes records only in order. It keeps about 2,000 that it cannot write,
and then fetches no more.

**Considered, and not built.** To keep more in memory only moves the limit. A peer could send the `joined` record out of order, but the chain cannot
check that, so a replica of another history could make a sound one exit for good. To read on without keeping the records needs a second position
in the ledger's messages. That was too large a change to test in the time left, for a fault that costs only time.

**Fix.** It need not read the record at all. A peer [turns it away at the greeting](crashed-old-machine-ousts-its-successor.md), and tells it to exit once the successor
has proved that it runs. Only an enrolled peer does so, and the proof is of a second process with this replica's key, so another history alone ends nobody.

**Test.** `tests/cluster/test_replaced_machine.py`, which was an expected failure.
