# A state with power circulating round a ring was published

`circulating-flow-published`. It was a lead without a script, and a model that fixed the solver reproduced it.

**How it showed.** A ring of twelve plants whose model has it open, with 259 degrees across the breaker, is closed by a snapshot. The last bus was published at 7.5 degrees,
where -21.5 is right. The angles added up to 360 degrees, and about 250 MW went round.

**Cause.** Such a root is stable and shows no sign at any one bus or line. Newton's method keeps the number of turns that its start has.

**Fix.** At a root each area adds up the angles across the series impedances round its own rings. In a base case it also tells, to a quarter turn, what the angles of its
X-nodes leave out, and the conductor does the same for rings that cross borders. That list is empty unless there are shifts of over 45 degrees or angles a turn apart.
A root that circulates is implausible, so the search goes on to the curve from no load. It costs one pass over the lines for each root, and no exchange.

The X-nodes' angles alone would not do: models state them within half a turn, and vector groups can add up to a whole one.
After an outage only an area's own rings are tested, since a curve from the base case keeps its turns.

**Tests.** `AnglesOfAnyNetwork.DoNotAddUpToATurnRoundARingThatIsClosed` and `DoNotAddUpToATurnThoughThoseOfTheModelDo`. `ShowNoCirculationWhereShiftsAddUpToATurn` guards the other side.
