# A relieved writer confirmed by an excuse that had been withdrawn

`relieved-writer-confirms-by-a-withdrawn-excuse`. A model that tested the cure of [a dead replica's excuse](dead-replicas-excuse-never-ends.md) found it.
No release had it.

**How it showed.** A center of five lost a confirmed submission and a model, and published other readings under that ID. Replica 0 had excused 2. With 0, 3 and 4
cut off, replica 1 relieved 0 and withdrew the excuse. It then lost its disk and came up beside the three, so 0 confirmed without 2, by its old excuse. With
0 and 4 off and 1 and 3 empty, the proof of a start passed over the relieved list.

**Cause.** The writer could learn of its relief only from the reliever's position in the ledger, and a lost disk forgets that.

**Fix.** The cure was undone, with its two fields of the protocol.

**Test.** None of its own, since the code is gone. A new cure of the dead replica's excuse must first pass the scene above.
