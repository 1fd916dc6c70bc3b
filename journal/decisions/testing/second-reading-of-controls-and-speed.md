# A second reading of changed tests and new bounds

> A second reading of the tests and bounds changed since 14755bd

The reader wrote none of these changes. Judgements come from reading, unless a run is named. It covers `69e725a` to `0fa4ff0`.

## Existing tests and checkers

| Change | Why | As strict? |
|---|---|---|
| `test_long_searches_make_far_snapshots_late`: round trip from 0.25 to 0.4 s | The search fell from 121 exchanges to 89, and no longer outlasted the deadline | Yes, though a timing changed. The scene and assertions are the same, and all else must be in time over a slower link. The next gain will outdate it again |
| Back pressure (two files) and `misread_test`: the center that is cut off also gets the reference bus | Those outages are otherwise no longer hard | Yes, though the workload changed. Counts, seeds and assertions are the same |
| Ledger storm: needless waiting is judged by the newest charter that a living replica has | The checker held replicas to an amendment that only a crashed run had learnt | Narrower in that one case, where it was wrong. Recovery and a publication under the last charter are demanded as before |
| Ledger storm and its observer: protocol versions, and crowds | New features | Stricter. The old storms keep their seeds and draws |
| `backlog_test` skips a message with no records | Such a message now announces a decision, and the test read past its end | Yes |
| The simulator's audit of saved states looks them up by the assessment's keys | States are stored in groups, and settled ones count too | Yes for missing and doubled states. **Slightly weaker:** it no longer sees a state under an unlisted key |
| `small_blocks_test` empties the new cache before its limit of 100 KB | Freed blocks are now kept | Yes for leaks. **12 MB may now stay** until then, by design, and that is asserted |
| Privacy audit: a bundle may have one more question; a manifest two rows per outage where there are schemes; new lists have bounds | The search for resonant loops, and settling | **Wider** by just those. All still depend on public sizes only |
| Five kept cases have `ignores_resonance` | The product now refuses these networks | Yes for the searches. They no longer show what a user gets |
| `ForgetsASoundRootThatOneSnapshotLedTo`: a heavier snapshot in place of a lighter one | The higher root is now the one published | The same limits, mirrored. It was not seen failing in its new form |
| `ASearchFromTheLastSolution` hides opposed plants | Its seeds are now solved before that search begins | Yes |
| `ALargeAreaKeepsThoseOfDozensOfOutages` looks inside bundles | Questions now share an exchange | Yes |
| `linear_bound_test`: with controls and weak feeders too; mismatches over their tolerated share | New bounds | Stricter |
| `harness/physics.py`: current loads, regulated buses, slopes, compensators | New features | Yes. Without those columns the arithmetic is the same |
| Refusals of remote regulation, slopes, current loads, schemes and `SET BUS LOAD` | These are now solved | Yes. Other refusals replace them, and imported flows must now match without `--hold-controls` |
| `NoChosenBorderPartsASubstation`: the sample's scheme watches its own end | No border may part a scheme | Yes, and that refusal is asserted |
| A unit whose regulated bus is dark | The rule moved from the topology step to the solver | Yes. It is now checked in results |
| Expected failures unmarked or moved; one mark goes to seed 710000953 | Cures, one of them partial | Stricter. Moved bodies are unchanged |
| `ledger.pml`: a decision's digest | Decisions are announced without their record | Stricter |
| Planted bugs follow rewritten lines | The source changed | The same faults. Five had stopped applying, and were mended after this reading. All apply, but the reader did not run them |
| The settling checkers widen a band on a flow by at least 0.001 pu, and let a scheme take a load's reactive power below 0 | The product's rules changed so | Yes. Each rule has a new test |
| New expected failure: 831001611 with narrow ranges, `branch-7` | An unbroken curve is not `connected` | **A regression.** In a run, `14755bd` had no fault there |
| New expected failures: 851001933, and three base states that the borders choose | Found by audits | They replace no test. The first fails in `14755bd` too. The other three share one test, which ends at its first failure |
| Signatures, includes, header fields, `==` for `FieldsAre`, the unknown storage format 4, the harness's 1,024 threads | They follow the code | Yes |

## Bounds

The published tolerances, 1e-5 pu at a bus and 1e-4 pu at a tie, are unchanged.

| Change | Why | Still a proof? |
|---|---|---|
| Remainder of current loads, compensators and slopes | Voltage control | Yes. Each factor was derived again |
| Remainder of a group | The same | Yes, since `1ed70bb`. It had a gap: a state's total is what the network draws, so each member also gets its part of all members' remainders. The weights bounded each bus alone, and now bound the sum. No failing case was found, so the cure has no test of its own |
| Mismatches weighed by each bus's impedance | One weak feeder turned the bound off for its area | Yes. The weights only grow |
| Evaluations end by the weak lines alone | The same | An inner rule is looser at the other buses, which now have that of any other area |
| A sloped regulator's error counts by a lower stiffness | The unit itself gives way | Looser in voltage, and the same in power |
| P-matrix test | Groups spoil the symmetric part | Yes. Positive principal minors are the exact condition, and the split by a pivot is an identity |
| Shortcut to definiteness | Speed | Yes |
| Outages that cut a center off stay on the fast path | Speed | Yes. A survey tells the main part, and an area that holds a voltage must remain |
| A powerless group is fixed at its limit on the fast path | Such outages were slow, and two were false collapses | It was weaker: the state was published after the test for one state had failed, with no curve. `50b3fdc` hands such outages to the general path |

## The closing check

It is a numerical check, and never was a proof. None of its thresholds was widened.

| Change | Why | As strict? |
|---|---|---|
| Plants that any order of switching reaches are tested | A state beside the curve was called connected | Stricter |
| Steps and misses are rounded by the area's stiffness | A limit was missed beside a stiff tie | Stricter |
| A turn at which the share is least is no collapse | A margin was too low | Stricter |
| No early refusal of a link by the owner's half | The other half cancels it across a stiff tie | Yes. The whole miss is tested as before |
| Other areas judge how far a state is off the curve | A margin was 0.76 for 0.52 | Stricter. Since `e0ebe96` it is skipped only for a state as exact as a result. **The last state's tighter limits** are still judged by the owner alone |
| Rows of the factors are kept while a change is under 1% of a step | Speed, in areas of over 500 buses | **Looser.** The check's signs and misses use these factors, and the 1% is an estimate. Mismatches are still exact. A run on 230 new networks with 1,600 idle buses and 12 with 1,500 more buses had no fault in 16,222 states and 30 collapses |
| The turn is found by a secant search | Speed | **An old hole is easier to reach:** no link joins the last state to the turn. The one case met was cured in the search, not in the check |
| The owner turns a lower root down alone; no search from above | Speed | Sound, but may leave more outages `undetermined` |

After this reading, the simulator's audit was made to count the stored states, so that it again sees one under an unlisted key.
