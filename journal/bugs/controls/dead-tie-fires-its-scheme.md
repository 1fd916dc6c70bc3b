# A dead tie fired its scheme

Bug `dead-tie-fires-its-scheme`, found by [the audit of named models](../../decisions/testing/auditing-named-models.md) in 12 of 400.

**How it showed.** A tie's far bus was out of service, so the tie carried nothing. Its outage still fired the listed scheme, and shed load. So did that of a DC line with one dark end.

**Cause.** `takes_anything` judged both by their own status and bus alone.

**Fix.** It asks the solved island whether the tie is live and the converter runs.

**Test.** `test_a_line_that_is_dead_for_its_far_end_fires_no_scheme`.
