# A replaced machine came back, and voted beside its replacement

`replaced-machine-returns`, found by a model tester of the core's store and transport.

A machine hung, was replaced under the same host name, and woke. Both processes counted as replica 0. In a cut each
made a majority with one sibling, and two contents were confirmed for one ID. In the ledger they took the seat from each
other without end.

A boot gets a seat only after it has seen the holder take it. So a boot that loses its seat knows that another process
runs in its name. It now falls silent at once and exits with code 2. The store needs no rule of its own: a sibling that
knows of the new seat is ahead of the old process, whose store [takes nothing from it](../storage/stray-disk-poisons-its-siblings.md)
before its ledger has that entry too.

An old machine that reboots is the later boot, so it stays and the replacement exits. That is safe, as any old disk is.

That left a sibling that is cut off with the old process before it hears of the new seat. It is
[cured too](replaced-machine-serves-an-old-latest.md).

Test: `Seat.AReplicaThatWasReplacedWhileItHungDoesNotTakeItsSeatBack`.
