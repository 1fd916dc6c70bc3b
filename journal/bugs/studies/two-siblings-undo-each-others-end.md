# Two siblings undid each other's end of a study

> Fixed. A center that was cut off, with one replica away, could leave a study pending for as long as that lasted.

**How it showed.** `OneEnd.ThatNoLedgerWitnessedIsNotReplacedAfterADiskHasGoneBack` failed after changes elsewhere had shifted its timing.

**Cause.** Without the ledger each write waits 10 s, and choosing an end takes two. The pause after a lost ballot was at most 10 s. So once
both siblings proposed, each began again in the midst of the other's choice.

**Cure.** The pause is drawn from one to three times that length.
