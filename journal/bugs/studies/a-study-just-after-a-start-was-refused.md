# A study just after a start was refused

**How it showed.** More round trips in an estimate moved a simulated restart, and `UsesNoEquivalentFromAnEarlierAbsence` got no study. Eleven other seeds did.

**Cause.** A replica that had just become ready polled its siblings at once, and found no majority in no time. It waited only for those that were connected and silent.

**Fix.** It also waits, once, if it trusts too few for a majority.
