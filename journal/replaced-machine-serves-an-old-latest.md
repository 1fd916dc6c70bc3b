# A machine that was replaced while cut off gives an old `latest`

`replaced-machine-serves-an-old-latest`, found by a model tester of the store's fixes. It is open.

The site with replicas 0 and 1 lost its uplink, and the operator started replica 0 anew, empty, beside replica 2.
The new pair published 2 and 3. The old pair went on giving 1 as `latest`, and 404 for 3.

The old process stops only when it [learns that its seat is taken](replaced-machine-returns.md), which it cannot behind
the cut. So {old 0, 1} and {new 0, 2} are two majorities for the read position, and do not meet.

## Why no rule of the protocol can cure it

No message crosses the cut, so each side must act as it does in any other run that looks the same to it.

| Side | Cannot tell this from | In which it is promised to |
|---|---|---|
| Old 0 and 1 | Replica 2 is dead, the center is cut off, and nobody was replaced | Give `latest`: a majority of a cut-off center keeps its last solution readable |
| New 0 and 2 | Replica 0 lost its disk, and replica 1 is dead | Catch up by the ledger's witness, and publish |

Any rule that stops one side here stops it in that other run too, for as long as the fault lasts. Writes escape this
because they need the ledger's word to go on without a sibling. Reads are meant to do without the ledger.

## What was weighed, and not built

- **A lease on reads.** Fewer than all replicas would give `latest` only for some seconds after they last heard from a
  quorum of the ledger, and a recovery would wait that long. That assumes bounded clock rates, which safety nowhere
  else does, and a cut-off center with one replica down would lose `latest` just when it has nothing else.
- **An empty disk waits for every sibling.** A machine that is cloned or restored from a backup is not empty, and a
  disk cannot show that it is old. So every start without a sibling would have to wait, after any power cut.

The lease is the one to try if that price is accepted. Until then the guide says to make sure that the old machine is
off, which is no fix.

Test, expected to fail: `tests/bugs/test_replaced_machine_serves_an_old_latest.py`.
