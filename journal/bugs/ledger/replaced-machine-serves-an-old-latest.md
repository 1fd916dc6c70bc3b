# A machine that was replaced while cut off gives an old `latest`

`replaced-machine-serves-an-old-latest`, found by a model tester of the store's fixes.

The site with replicas 0 and 1 lost its uplink, and the operator started replica 0 anew, empty, beside replica 2.
The new pair published 2 and 3. The old pair went on giving 1 as `latest`, and 404 for 3.

The old process stops only when it [learns that its seat is taken](replaced-machine-returns.md), which it cannot behind
the cut. So {old 0, 1} and {new 0, 2} are two majorities for the read position, and do not meet.

## The wrong guess: that no rule can cure it

No message crosses the cut, so each side must act as it does in any other run that looks the same to it.

| Side | Was said not to tell this from | In which it is promised to |
|---|---|---|
| Old 0 and 1 | Replica 2 is dead, the center is cut off, and nobody was replaced | Give `latest` |
| New 0 and 2 | Replica 0 lost its disk, and replica 1 is dead | Catch up by the ledger's witness, and publish |

The first row is true. The second is true only of what the protocol carried. A replica that lost its disk runs where its
last process ran, so that process has ended. A replacement runs elsewhere, and can know it.

## The fix

Every message of the store has a fingerprint of its sender's host. Each replica stores the hosts on which its siblings
have run since they last caught up, and lists them in its pages. A start that finds itself listed under another host:

1. polls again, asking each sibling to fence the boots from other hosts;
2. is not healthy until *all* siblings have answered that, or an operator overrides the wait.

The fence is in memory. A sibling that restarts must catch up, and for that it needs the ledger or all the others, which
have the new seat: the old process then [exits](replaced-machine-returns.md).

| Option | Verdict |
|---|---|
| A lease on reads | Assumes clock rates, and takes `latest` from a cut-off center with one replica down, which P4 promises. Not built. |
| Every start waits for every sibling | One dead machine and one restart would stop the federation. |
| Only an empty disk waits | A replacement that is restored from a backup is not empty. |
| Wait until the old process can have no majority | Less than all, among five. But two machines replaced in turn each pass that test, and their old processes are a majority with the absent one. |
| The network namespace as part of the host | It changes at every restart of a container. |
| Fence a host, not its boots | After an override, the absent sibling would ignore the new host for ever. |
| Fence every boot from another host | Built first. Seed 0 of the new trial failed: a late poll of a dead boot fenced its successor. The poll now names the boots. |

**Cost.** The first start after a move waits while any sibling is absent, also among five. So does one after a network card
was changed, or the folder was restored from a copy. Each message has 9 more bytes, and the rows gain one.

**What it cannot see.** An image of a whole machine that runs beside its original, with the same cards' addresses.

Tests: `tests/store/test_moved_replicas.py`; `Witnessed.AReplicaThatHasMoved*`,
`.ASiblingThatLostItsDisk*` and `.TheSiblingsOfAReplicaThatHasMoved*`; `SeededFaults.ReplicasWhoseMachinesAreReplaced`.
