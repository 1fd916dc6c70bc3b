# Restoring the tests that 0.7.0 weakened

> Was there a sound reason, and if not, does the old test pass?

A model read each change from `7dbb7d4` to `1193265a` that made a test less strict. Rows marked † have a replacement that no second reader has checked yet.

## Restored or replaced

| Test | Outcome |
|---|---|
| `RandomDevices.TheCutMakesNoDifference` | The old seeds are back, and 20 more were added. An outage may differ only if it agrees once every band's edge has moved by 0.0001 pu, and never as `undetermined`. That showed [a bug](../../bugs/controls/devices-in-two-islands-leave-a-stage-undetermined.md). None differs now |
| The archive in `test_durable_files.py`; the banner in `test_alarms.py` | The old assertions are back |
| The audit log in `test_who_did_what.py` | Entries with 503 count again |
| The missed withdrawal in `test_who_did_what.py` | Any 200 for the withdrawn token fails it again. A sound token must work with two of three replicas up, once they have caught up. At the old test's moment it must get 503, since only the third could know of a withdrawal that an old disk has lost |
| `ASpan.NeedsEquivalentsThatHaveProvedRight` | The old network is back with 0.03 and 0.11. Its spans hold up to 0.07. The newer network is kept, and must hold at 0.03 too |
| `FastPath.HandsOnAnOutageWhoseVoltagesDipAndComeBack` † | QMIN is -190 MVAr and the load 30.7 MW again. That must stay on the fast path in two of the three old cuts, and be connected in all. In the third the plant and the feeder are a neighbour's, which tells [only one bit](../../bugs/fast-path/harmless-dips-leave-the-fast-path.md), so the outage is handed on. That is a cost of the cure for noses in dips. With 28 MW it must stay, in place of 25 |
| The last state's share in `test_islands.py` † | See below |
| `bench/importing/speed.py` | A snapshot that is not published ends the run again. It passes on `case_ACTIVSg2000` in all three formats. The 70,000 buses were not run again, and `docs/performance.md` says that their CGMES snapshots did not publish |
| A low base case against the curve from lighter loads | It is compared again up to 20,000 buses, from 1,000. The whole audit of such a base case takes 3 to 6 CPU-s on the PEGASE cases and `case_ACTIVSg10k`, with no fault. Larger ones were not tried |
| `test_layers.py` † | `api` had seen `grid` and the solver's reports through the headers of `node` all along. It may now include nothing of the solver but its results |
| The kept cases with `may_be_refused` and `ignores_resonance` | Both marks are gone. 11768218 is the open bug `sound-root-beside-a-resonance-is-refused`. The other five must be refused, and each search that they tested keeps at least two cases |
| The usual time in `test_links.py` | The twin stays, since [load alone failed the old test](timing-beside-a-twin.md). Every timed snapshot must publish. What slows both federations is still not seen |

### Why the share is 0.4847

The test demanded 0.49 within 0.005, before a nose at 0.5. Since `f2666383` a plan ends 0.015 before its estimate of the turn, in place of 0.01. The manual promises 0.05, so the old test had pinned a constant.

I tried 0.01 again. Then a simple collapse asks the other areas about four points and two links, in place of three and one, and `HardOutages.AskOtherAreasAboutNoWaypointThatTheyHardlyFeel` fails. So the constant stays, and the test pins it more closely than before: 0.485 within 0.002.

## Costs of cures

These limits stay, and nothing was tuned to them.

| Test | Exchanges before | Limit now | Cure |
|---|--:|--:|---|
| `APocketInALargeNetwork` | 5 | 160 | Its lower root is no longer published, so another is sought |
| `Effort.AnOutagePastCollapseIsMostlyJudgedByItsOwner` | A mean of 3 | 3.6 | The closing check's links |
| `HardOutages.ThatCollapseWithinTheirOwnerTakeTwoExchanges` | 1 | 2 | The same |
| `HardOutages.AskOtherAreasAboutNoWaypointThatTheyHardlyFeel` | 1 about a link | 2 | A turn on another piece of the curve. Both counts are exact |

## Left as they are

| Change | Reason |
|---|---|
| Pockets at 1.92 and 2.06 pu must be `undetermined` | Such roots are published only if the curve leads to them |
| The oracle takes any ordinary upper state after a turn | The verdict says that it is not connected |
| `central_states` does not grade a root within 0.02 pu of a large base case | Time alone, so this stays less strict. The audit of `solve_study` takes no such shortcut |
| `judge_shortfall` on a broken curve | It applies only where no unit can move either way, so any change of the losses is a shortfall |
| `bench.validate` excuses a peer's lower root | No such root may be published. The oracle tests that rule by another method |
| Loads 2% apart choose the main part | A center's exact load is private. The audit's 2 in 64 is still twice the manual's figure |
| The lost rows, the round trip of 0.4 s, the opposed plants, the cache of small blocks | Each keeps its scene or its assertion after an intended change |
| The privacy audit's two bounds | They still rest on public sizes alone |
| `superseded` names nobody | An intended change, which the checker demands |
| Seventeen networks run in one process | Their bugs were numerical |

## A second reading of the changes after `1193265a`

The reader wrote none of them.

| Change | As strict? |
|---|---|
| The invented collapse of an advisory study became two tests | **No.** Both sent a change, so the study without one was gone. It is back |
| A RAW refusal names `T-3-4-1` in place of `3-4-0-1` | Yes. It is the same transformer, by its name in the model |
| `test_every_route_at_once` sends a forecast with rows | Stricter. A bare header is now refused, and would reach nothing |
| `Study.DoesNotTakeAReplicaThatMissedTheReadingsForItsCenter` has a cut of 3 s, from 60 | The old scene must now end as `unreachable`, but the long wait was lost. `Study.WaitsAMinuteForAReplicaThatHasTheReadings` has it, in a center that keeps its majority |
| `test_cycles_equal_fresh_imports.py` leaves out unsolved outages | **No.** One new test needs that. The others must solve all again |
| Founders on two charters must not start within 12 s, from 120 | Yes. The wait now begins once they have seen the difference, and outlasts the grace |
| Estimates of random networks | Stricter: 40 seeds with the old five among them, every center's outages, and a bound on what is withheld |
| The trip of the reference unit must be estimated, in place of `undetermined` | Stricter |
| Limits of couplers must be kept, in place of listed; a RAW plant's keys | Yes. They follow cures, and assert values |
| The cautions, the memory of large reads, the operator's commands, absurd readings, the fields of RAWX | Stricter |
| `Faults`, `RandomDevices` and three of the importer's tests moved to other files | Yes |
| A bus's number that is another's name must be refused | Yes. `+2` gets the old assertion |
| A center that was cut off must be `unreachable`, in place of `late` | Yes. The reason and the center are still exact |
| A storm may lose forecasts once most replicas' clocks have jumped | It is new with the storms' studies, and excuses nothing that was checked before |
| The storms with hubs run in two parts, from four | The same seeds and promises. A rare path must now run once in 120 seeds, in place of 60 |
| A study with a replaced forecast finds its ID in the list | Yes. A parted replica gives none, and the results are compared as before |

### The oracle

Each of these followed a fault of the audit, and lets something pass that did not.

| Change | Was the oracle wrong? | As strict? |
|---|---|---|
| A vertical start may leap to a plant that leads onward | Yes. Rounding chose its way | Yes elsewhere. It needs no voltage held, a tangent over 100,000 pu, and no way forward without the leap |
| A root is upper if it unloads with the injections first | Yes. A feeder with a closed form shows it, and that its lower root stays lower | Looser on what is published, and stricter on what is missed |
| Past a narrow turn only an ordinary state is demanded | For a collapse, yes, by the table of verdicts. Its margin must still lie at a turn | **No.** It also excused a `shortfall` beside a solution with headroom. It now excuses only a collapse |
| A turn in the last 0.5% of the headroom may be a `shortfall` | Not shown. It is the tolerance that the whole outage already has | Looser, by that much |
