# Searches by what the curve shows

> How does a large network get the verdicts of a small one, without paying for every search?

It cures `guards-stop-at-100-ties`, `larger-area-turns-a-state-into-a-collapse` and `narrow-turn-in-a-large-area-is-a-collapse`.

## The problem

Three classes of size chose an outage's searches, and the audit drew only the smallest. With the kept cases forced into the largest class by their buses,
the oracle found 22 faults, and by their ties 89, where it had found none. Over half of the 89 were `undetermined`. The rest included a margin of 0.77 for 0.89,
and collapses on curves that never turn.

| Where size changed the method | Now |
|---|---|
| Three lists of searches, by ties and loaded buses | One list. The curve says which are due |
| Limit states at a turn, the way round it, and drawn states: only in small or modest networks | Wherever the curve is not plain. Draws need few plants, and buses and ties do not count |
| A search's extent, in buses | In plants, and no question counts as over 1,000 buses |
| The doubt about a nose far from the last state, links to a root of a lost curve, lockstep to the end of the headroom | At any size |
| Jacobians as updates, with over 100 ties | Complete for up to 24 X-nodes. A turn is tested again with whole ones |
| Kept rows of the factors, with over 500 buses | A weak tie allows less error. A turn is tested again with fresh factors |
| A base case's switchbacks at a steep turn, in an area of over 100 buses | Also tried in any area with opposed plants |
| A base case's widest searches, with up to 100 ties | Still a budget, but areas without plants do not count |
| Whether lockstep is the first or the last resort, a nearer last state, the length and number of an area's steps, threads | Unchanged. They set costs, and the closing check is the same |
| A base case's `sag`, only from areas of up to 100 buses | Unchanged. A larger area does not prompt the search for a higher legal state |

## What tells a plain end from a doubtful one

I logged a dozen features of each end, for the failing kept cases and for the 47 collapses of `strained-62k`, `europe-13k`, `stitched-62k` and `west-10k`.

| Feature | Kept cases that needed a search | The 47 real collapses |
|---|---|---|
| A series capacitor moves | Most | A quarter move one by over 0.01 pu, so that is no guide |
| Some area has opposed plants | Nearly all that had an upper start | None |
| The tangent is flat | About half | One |
| One step past the turn leads forward again | The feeders that had no capacitor | One |

So each area now says in an outage what it already said in a base case: whether it has opposed plants. That takes one factorisation in a snapshot.
Among many plants, only those count whose capacitor or ties the outage moves.

## Each cure, and what it costs

Each of the first five was switched off in turn, and a test of `sizes_test.cpp` then failed. The first, and the weak ties' allowance, were switched off together with the second.
Costs are for the first snapshot of each study, on a machine so busy that CPU times
vary by a quarter. Only differences of exchanges and bytes are exact.

| Cure | By itself |
|---|---|
| Complete updates for narrow borders | No exchange more, and under 5% more bytes. CPU not measurable |
| A turn is tested with exact Jacobians | `strained-62k`: no exchange more, and 3% more CPU in its collapses. `europe-13k`: 1 exchange more, and its five collapses take 35 MB for 20. Asking all areas took 51 |
| The step past a turn, and the searches that it prompts | None in those two. One collapse of `west-10k` takes about 13 exchanges more |
| Opposed plants prompt searches | Nothing: the studies have none |
| The way round goes on while it comes forward | No verdict of 4,873 with narrow ranges changed. Not reached in the studies |
| The doubt about a far nose | No exchange more |
| A flat start after a lower start, among many ties | 0.5 CPU-s for each of three outages of `strained-62k`, which stay `undetermined` |

| Collapses in all snapshots that were run: before, after | Count | Exchanges | MB | CPU-s | Most exchanges |
|---|--:|--:|--:|--:|--:|
| `strained-62k`, six | 230 | 616, 839 | 42, 116 | 116, 137 | 8, 116 |
| `europe-13k`, three | 17 | 311, 312 | 61, 112 | 32, 32 | 55, 51 |
| `stitched-62k`, three | 6 | 18, 18 | 0.8, 0.8 | 1.4, 1.5 | 3, 3 |

No verdict changed, and 0.1% of `strained-62k` is `undetermined`, as before. Its extra exchanges come from seven collapses. In five the test of the turn seems to fail,
since a side lies so near the nose that fresh factors put it on the other, and lockstep then finds the turn again with whole Jacobians. In two the step past the turn prompts searches,
which take 20 and 116 exchanges. Both could be made cheaper: by moving that side a little, and by searching against the equivalents first.

## What the audit found afterward

| Networks | Wrong answers |
|---|---|
| 3,600 fresh ones forced down the path of many plants: 1,200 each of plain, feeders and narrow ranges | One, feeder 861000529. It led to the step past the turn |
| 1,505 dips beside a weak feeder, forced likewise | None |
| 60 feeders grafted on `case2383wp`, and 30 on `case6470rte` | None in 2,079 cases, and none `undetermined` |
| 150 fresh padded ones | None. One of 10,313 cases became `undetermined` |

Forced down that path, 0.3% more of the plain networks' cases are `undetermined`, nearly all shortfalls beside opposed plants. Those networks are unkind on purpose.

## What failed, and wrong guesses

- **Every search at every size.** A drawn search takes about a thousand questions, and one to all of `strained-62k` about 0.1 CPU-s. Not run.
- **A window of buses round what gives way,** with the rest linear, would make a question's cost independent of the network. It was not built: collapses cross borders, so every area would need one.
  A search that is due still costs in proportion to the areas that it asks.
- I took the faults among many ties for missing searches. The false margins came from the updates, which left out a change of 3% beside a nose.
- Feeder 20413 was no fault of a search either. The factors kept an X-node's row with an error of under 0.04 pu, and the start had the wrong sign.
- The dips were not narrow noses, but turns at QMIN, past which the voltages go back the way they came.
- **A plant that leaves its limit just past the turn** was my first sign of a narrow one, and took a new field. It missed 861000529, where a plant on a resistive feeder *reaches* QMAX.
  The determinant's sign after one step covers both, and needs no field.
- Going round a turn until the budget ended took 64 exchanges at a true nose. Among many plants it now stops 0.03 pu down the lower branch.
- Calling every flat turn with no voltage held and a lower start `undetermined` cost 1% of the cases with narrow ranges. It now takes over twelve plants.
- A third of the padded feeders end `undetermined` when they lose their only real unit. I suspected the headroom, but one padding plant does the same:
  it takes the slack and holds no voltage, so that is another problem than the unpadded one.
