# A lone refusal after a power cut names all

**Who found it.** `test_an_absent_center_is_named_after_a_power_cut_across_the_deadline` failed once in a whole run, and in one of three runs on three cores.

**How it showed.** One center was away, and the two others lost power across the deadline. After their restart, the provisional refusal also named a center that had submitted and was running. The ledger's record was right.

**Cause.** After such a restart the ledger waits three seconds for links to return, and a center refuses alone once the ledger is three seconds late. Mostly the ledger won. The lone refusal
named every center that had not announced the snapshot, and a run that begins overdue announces nothing.

**Fix.** If a replica began overdue and then refuses alone, it names the centers that are away, and its own if that has no submission.

**Test.** `LoneRefusal.AfterAPowerCutAcrossTheDeadlineNamesOnlyTheCenterThatIsAway`, which holds the ledger back.
