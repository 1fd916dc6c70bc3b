# One outage's search could cost the whole snapshot

Bug `long-searches-make-far-snapshots-late`. It was found by looking for the mistake of [impossible-readings-end-as-late](impossible-readings-end-as-late.md), which a model
tester of the whole cluster had shown, elsewhere.

## How it showed

`case39` in three centers 250 ms apart was never published. Its one collapse takes 137 exchanges in a row. Those of `case14`, `case300` and `case_RTS_GMLC` take
100 to 126, and one of `case3375wp` 137. Where more hard outages wait than a replica runs at once, their chains add up.

## The cause

The [bound on a snapshot's work](../hard-outages/collapses-flood-the-links-of-a-small-network.md) counts bytes and CPU time, but not round trips. Ending outages by the clock had been
turned down there, since a slow replica would change verdicts. But the choice is not between two verdicts. It is between `undetermined` for a few outages and no verdict for any.

## The fix

`round/cancellation_timer` raises a `Haste` that the conductors read before each question, so the solver still has no clock. It does so only when what is left of the deadline is
needed to seal and decide. Long searches stop first, so that outages which wait behind them get their turn. An outage that is cut short is `undetermined`, as under the other bounds.

Replicas need not agree on the moment. Two could always finish one batch differently, and only the manifest that is sealed counts.

| Considered | Why not |
|---|---|
| Budgets of exchanges that follow the measured round trip | They know nothing of queues, pauses or a late start, and cut outages that there was time for |
| Measuring the reserve by the last exchanges | One pause of 2 s would end every search at once |
| A shorter search beyond a nose | Near centers would lose roots for nothing |

## Cost

A snapshot whose last hard outage would have ended in the last tenth of the deadline, or twenty round trips before that, may now have it `undetermined`.

## Tests

`tests/round/test_distant_searches.py` and `HardOutages.ThatHasteCutsShortAreUndetermined`.
