# Studies listed a neighbour's units

`studies-list-a-neighbours-units`. A model tester of the guards found it.

**How it showed.** 110 studies that lowered the asker's units gave PMAX and PG of all 8 of a neighbour's, from the bends
in its export.

**Cause.** Nothing limited how far a study moved the shared slack.

**Fix.** A study with changes or an own forecast whose slack passes 1/16 is solved again without them. It fails as
`unbalanced` if it is over 1/16 beyond that one, in the base case or over its outages. The same sweep now finds none of
the 8.

That alone refused the tutorial's own study, which adds 60 MW in a network of a few units. So each area also declares the
power of two up to which no further unit of its own reaches a limit, and a study within all of those is never refused.

**Tried or weighed.** A fixed bound would refuse plain studies of a snapshot with much slack, and look-aheads for the
neighbours' forecasts. A bound on each question would refuse sound searches, which overshoot.

**Cost.** A what-if that leaves over 1/16 of the running PMAX to the slack is refused, which in a small network can be
one large unit. A study that passes 1/16 anywhere takes up to twice as long.

**What remains.** Units that reach a limit within the bound, or within the reach of the unchanged outages, still show.
The asker's own replica enforces it, so it binds a center's users, while peers are trusted to follow the protocol.
Outages after mere switching [had no bound](outage-after-switching-has-no-bound.md).

**Test.** `tests/study/test_slack_bound.py`.
