# A passed-over disk wedged its siblings, and made them abort

`passed-over-disk-wedges-and-aborts-siblings`, found by a model tester of the operator's tools.

After `recover --accept-loss`, a machine that had been given up came back with its disk. Its siblings took its snapshot
IDs and its read position, answered 503, and aborted at `latest` once the ledger had grown to that position.

The disk is this very replica's, so no name on it helps. The store now takes a message only if its own ledger has the
sender's last entry; [the main entry](stray-disk-poisons-its-siblings.md) has the rule and its cost.

A center that an earlier version left with such a position no longer aborts: if the position names no solution, `latest`
gives the newest one that the replica has, whose ledger is by then at least that long.

Tests: `StrayDisk.GivesItsSiblingsNothing`, `RandomFaults.WithStrayDisksBreakNoPromise`, and
`DeskTest.AReadPositionThatNamesNoSolutionGivesTheNewest`.
