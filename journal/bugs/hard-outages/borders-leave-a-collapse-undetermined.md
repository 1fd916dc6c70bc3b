# The borders leave a collapse undetermined

`borders-leave-a-collapse-undetermined`, found by the audit in cuts, in 5 of 53 collapses.

**Causes.** With many ties, the wide searches beyond a turn used up the outage's bound on bytes, which dropped what the curve had shown.
And on a flat curve of `case1354pegase`, the way round the turn stalled near it in some cuts, which left a doubt.

**Fix.** Those searches wait for the [descent](../../decisions/hard-outages/descending-beyond-the-turn.md), and seldom run. If it has collapsed, the bound on work only ends them.
A large island keeps the old rule, since its threads would race to the bound. One of the cases went from 132 exchanges and 117 MB to 21 and 3.

A curve that is itself lost among many areas is another matter, and still ends `undetermined`.

**Test.** `test_strained_public_cases_have_one_verdict_in_every_cut`.
