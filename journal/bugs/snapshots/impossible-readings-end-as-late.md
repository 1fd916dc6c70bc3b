# Readings with no solution were refused as `late`

Bug `impossible-readings-end-as-late`. A model tester of the whole cluster found it, with a recorded load under faults and replicas 20 ms apart.

## How it showed

With a deadline of 8 s, three of four snapshots in which one center's loads were a thousand times too large ended as `late`, with no suspect. `3433e12`
refused each as `diverged` in about a second. A replica has one snapshot in hand, so the next one waited, and could be late too.

## The cause

The cures for refused base cases had each added a stage: a relaxation from flat voltages, a central solver's attempts, the trials of plants, the last solution.
A case with no solution goes through them all, and again if it comes near an end of the slack's range. That is 105 to 160 exchanges in a row
in that study, and up to 322 in small public cases. Nothing related those counts to the time that an exchange takes.

The first guess was that confirming noses in lockstep, or the uplink's new pace, had slowed all snapshots. Lockstep had, until `8b79ee1` kept it to networks with series capacitors.
Since then, with the same seeds, ordinary snapshots took as long as the release's at 20 and 60 ms, with and without faults.

## The fix

Once both curves and both relaxations have failed, and the load is [many times too large](../base-case/haste-publishes-a-solvable-island-as-unsolved.md), what is left may be [ended by the clock](long-searches-make-far-snapshots-late.md), three endings before the deadline, or
sooner if a newer snapshot needs the time. The search from the last solution gets one more, since it is brief and names the suspects best. A solve that begins again for the slack's range keeps the refusal of the one before.

| Considered | Why not |
|---|---|
| Running the later stages side by side | It shortens the chain by a fifth, since the fallback alone is half of it |
| Refusing at the nose of the curve from no load | Series capacitors end that curve early in cases that have a solution |
| Ending the curves by the clock too | `diverged` would then rest on nothing. Such a snapshot is `late` |

## What it does not do

Readings that are only somewhat too heavy still get the whole search, of 100 to 300 exchanges. Where that outlasts the deadline they are `late`, which claims nothing.

## Tests

`tests/round/test_distant_searches.py`, and `Haste.*` in `tests/solver/base_case_test.cpp`.
