# An emptied replica copied the ledger of a stray

`emptied-replica-copies-a-strays-ledger`, found by a model tester of the core's protocols.

An empty replica heard a stray in another center first, copied its ledger, and stopped for a different history.
It took entries on the word of any one replica, and a stray served them even after it had stopped itself.

Asking for two sources would not do: after a power cut, one replica may be the only one to know the last entry. So the
source must show that it is no stray, which it can, since the longer log is the one that can compare.
[docs/ledger.md](../../../docs/internals/replication.md#a-different-history) has the rule, and [the main entry](stray-disk-poisons-its-siblings.md) the rest.

The cost: after a start of the whole federation, entries flow once a quorum has answered. If the other centers are out
of reach, a sibling gets them after 2 s. A passed-over process that has run all along, and has not yet met the others,
still hands out its entries.

Tests: `StrayDisk.IsNotCopiedByEmptiedReplicasThatHearItFirst` and `RandomFaults.WithStrayDisksBreakNoPromise`.
