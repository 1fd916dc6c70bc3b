# A disk that had room again still deferred its history

Bug `disk-with-room-still-defers-its-history`, found by seed 13 of `WithHubsAndStudies.BreakNoPromise`, after a change to the ledger's timing.

**How it showed.** A replica was ready while a confirmed submission was on one disk alone. It made its copy 8 ms later, so nothing was lost.

**Cause.** Its full disk had refused the copy, so the catch-up put off all that was decided. The disk refused that catch-up's rows too. The next tries
kept the decision, also the one that found room.

**Fix.** A try whose rows are refused forgets that it had put anything off.

**Test.** That seed failed without the fix, and passes with it. Any change to the messages gives it another history.
