# A replica that lost its database at an amendment took itself for replaced

Bug `amendment-beside-damage-ends-the-replica`. A model tester of the store's fixes found it. It came from [an earlier fix](woken-old-machine-ousts-its-successor.md).

**How it showed.** A replica had been restarted once, and had damage in old rows. At an amendment it set the database aside, and then exited with code 2, so that a service manager left it down.

**Cause.** The new run knew which boots were its own process's. It learnt the whole ledger again, met the seat of an earlier process, and took that for a successor.

**Fix.** A lineage also has the slot at which it first took the seat. Only a later holder displaces it.

**Test.** `Amendment.ANextRunThatHasLostItsDiskTakesNoEarlierProcessForItsSuccessor`. My first version adopted a real amendment, and passed without the fix, since the simulated replica then starts once more.
