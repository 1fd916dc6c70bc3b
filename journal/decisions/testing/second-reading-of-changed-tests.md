# A second reading of the tests changed since 6a32d80

A model that wrote none of the changes read every change to an existing test or check, as in [the first reading](tests-that-were-changed.md).
Six tests in `tests/bugs` that had been rewritten were also run in their old form against `52d0b08`. Changes that only add, or remove the mark of a cured bug, are not listed.

## Looser, and tightened

| Change | Finding | Now |
|---|---|---|
| `StayInTheirBudgetOfExchanges`: 240 in place of 200 | The 40 are for trials of plants, but every outage got them. One outage needs them, with 215 | Only one that asks for a trial gets them |
| `test_retired_key_taken_until_the_news_arrives`: watched for 2 s in place of 30 | The old test passes | 30 s again |
| `test_long_full_minority_refuses_snapshots`: it stops once the ledger is behind, in place of after 2,200 records | It now shows that the fault struck, which is stricter. But the workload had no floor. The old test passes | At least 2,200 |
| `test_iron_losses_stay_when_a_transformer_opens` lost the transformer that a snapshot opens | The old test passes | It is back |

## Looser, and left

| Change | Finding |
|---|---|
| `many_ties_test`, new since then, dropped `limits_id` | That field still passes no privacy audit. Five smaller marked studies, also strained, did not send it either: it takes a turn of the curve at a limit |
| `path_code_test`: a coordinator may pass its bytes by 5%, and must reach them | It follows the product. The bound of about 5 MB for an outage of a large network became 100 MB, with one for the snapshot. That is a weaker limit, and one case of `case300` alone is held to 6 MB |
| The oracle takes a root for the upper one if its signs go under less load | The solver has the same rule, so the audit cannot find a flaw in it. It replaces a shared exemption of idle buses, and adds a sign for angles |
| `test_cut_off_center_stays_pending` takes 503 | P4 is not met. The old demand lives on unchanged, as the open bug `cut-off-center-cannot-refuse` |
| `test_replaced_machine_serves_an_old_latest` | The old test fails: it needs the replacement to serve while a sibling is cut off, and that now waits. The new one is as strict on `latest`, and the changelog has the cost |
| `test_old_tokens_work_until_a_restart` | The old test fails: `renew --tokens` alone ends no token. The new ones demand that of `--drop-old-tokens`, and for open streams too. A restart still ends them, as in 0.4.0 |

## As strict, or stricter

| Change | Why |
|---|---|
| The audit's jumps: 0.022 pu in place of 0.06, and a bound on the distance from the connected state | Stricter. The wide jumps remain only for a shortfall from a vertical start |
| `5016510.m` lost `may_collapse`; the history checker bounds a last state by its margin | Stricter |
| `Feeders` in two tests names `cheaply_factored_buses` | It is the same 500 buses. `modest_area_buses` was raised |
| The history checker excuses a stray disk's "different history" | Only at that replica, during that new fault |
| `check` became `require` in the solver's harness | It throws, which fails a test as the abort did. Only the mutation tests take that for a refusal |
| Models are listed as last added, in `vault_test` and `test_registration` | The product changed, and the order is still compared exactly |
| Files without a last line end, in `tests/grid` and the Python client's test | A note became a refusal, which has tests of its own |
| The Python client's tokens | Replicas now follow their files. The old path has `test_one_replicas_old_tokens_are_not_the_centers_word` |
| The planted bug `lost-files-counted-as-held` | It follows a changed signature. It was not planted again for this reading |

## Changed since 52d0b08

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `MisreadAnswer.IsNeverPublished` also takes a publication | Yes, since a hard outage is now given up near the deadline | On the promise, yes: exactly the spoilt outages must be `undetermined`, and no batch may rest on a spoilt answer |
| Three tests of tied rivals build their tie in another way, one with 20 ms in place of 4 s | Yes. A plain race no longer ties | The assertions are the same, but the old scene had no test: a paused third replica that wakes after the race. `Rivals.TheOneThatIsTakenStaysSoWhenTheThirdReplicaWakesAndVotes` now has it. The two in `tests/bugs` also pass in their old form |
| `test_rival_submissions_both_fail` has a deadline of 30 s in place of 3 | No | It demands more: 200, 409 and a publication. The old form passes with its 3 s |
| The open test of steering fields no longer forbids `stored_voltages` | Every base case needs them now, and `privacy.md` says so | **Looser** on that field, which still crosses. It forbids three others instead |
| Three tests of the large networks' method have more idle buses | Yes. Lockstep now reaches further | The same assertions. No test holds networks between the two sizes to those costs any more |
| `test_margin_of_a_large_network_passes_a_turn` | No | Stricter: one case lost its mark, and the open one is no race |
| The oracle lost its allowance for a steep rise, and takes fewer roots for twinless | Yes, it passed lower roots | Stricter. **Looser** in one point: with less load, a bus under 0.8 pu counts only if it has sunk |
| `busbar-19` left the kept case `170098126` | The stricter oracle shows that its answer is wrong | It is now the test of an open bug, so the miss is not hidden. The test that it replaces has lost its mark |
| `test_wrong_verdicts_on_random_networks` no longer demands that 63404630 is solved | By its author's reckoning, the state that it demanded is past a limit. That was not computed again | **Looser** by one case |
| `test_islands.py` takes 0 in place of `null` for an unsolved island's powers | Yes. Programs written for 0.4.0 need numbers | As exact, and it demands the mark `unsolved`. An area's rows again show a 0 that means nothing |
| `test_a_number_that_a_comma_has_split...` no longer demands that `110,239` is taken under pandas' defaults. Another model read this one | Yes. As floats that row is `110,239.00`, a split number | Stricter on refusals. The row must still be taken from every frame that shows its spelling |

Two changes are the reader's own, and so are not judged here: an unknown tie gets a remark in place of 400 in `test_http.py`, and the ties follow their buses in
`Departures.ElementsAreMatchedByNumberAcrossModels`.

## Changed since c6fd42d

Another model read these, up to 2274f0d.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `generator-1` of 80685945 must span 0.941 to 1.029 pu, in place of 0.987 to 1.077 | Yes, as shown below | Yes, to the same 0.002 pu |
| `test_no_verdict_is_wrong` is one test for each seed, and 65100904 may pass | It hid three seeds behind the failure of one | Stricter: those three must now pass. Rounding decides 65100904, which did pass here |
| 84000225 left the open audit for `SlackError.DoesNotHideBehindTheLossesOfItsOwnArea`; `busbar-19` is back in 170098126; seed 95 is back in `VectorGroups` | No | Stricter: each must now pass |
| The oracle counts a shunt's conductance as load with less load. It did in the rise of the setpoints too, which [was a flaw](../../bugs/base-case/negative-conductance-publishes-a-lower-root.md) | Yes. It refused `case145` at 90%, which an independent solver reaches from the full load in ten steps, at 0.915 to 1.207 pu | **Looser** where there are conductances, and the solver has the same rule, so the audit cannot find a flaw in it. `LeavesALowerRootBesideALoadOfConstantAdmittance` holds the other side to a fixed number. The random networks have no conductances |
| The open test of `case6470rte` at 200 ms became `collapse_effort_test.cpp` | No, but it raced the clock. It passes in its old form, in 15 s | Stricter on that case: all 37 must be collapses, with bounded exchanges. **Looser** in that no real link was left, and the bug lost its line in the README though `case300` still shows it at 200 ms. Both are back, with [that case](../../bugs/hard-outages/lockstep-at-noses-fills-the-cycle.md) |
| The test of many names in a MAT file waits for `check` to end, in place of 5 s | Yes, a busy machine could fail it | It was **looser**: 59 s would have passed. It now allows 10 CPU-s, and takes about 3. It also compares the output, and has cells of structures |
| `test_a_center_with_another_charter_is_refused_by_name` waits for the witness's connections | Yes, it raced a redial | The same demand |
| `test_full_minority_stalls_all_after_an_amendment` waits up to 20 s for "starting afresh" | Yes. It had waited only for the other replicas | The same, and that only sets the scene |
| The open test of a delayed registration has another name | No | Its body is the same. Tieline's own clients have a new one that must pass |
| The store's workload forbids that a conflict becomes a tie; `config_test` demands a longer message; three lists of routes have the ranks | No | Stricter, with the same draws |
| `fill_disks`, `build_shim` and `check_collapse` moved to shared files | No | The same code |

### `generator-1` of 80685945

One plant is left after this outage, so there are three limit states. The acceptance check's reference solver, which shares no code with Tieline or its oracle,
was started 150 times in each. It found one root in each, and all three obey the limit rules.

| The plant | Span, pu | Voltages, as its setpoint or its reactive output rises | With a tenth of the load, pu |
|---|---|---|---|
| Regulates, at -4.7 Mvar | 0.941 to 1.029 | All rise, by 1.00 to 1.07 | 0.974 to 1.050 |
| At QMIN | 0.987 to 1.077 | All fall, by 0.84 to 0.91 | 0.31 to 0.34 |
| At QMAX | 0.598 to 0.700 | All fall, by 0.54 to 0.67 | 0.19 to 0.22 |

A limit was scaled with the load. The old value is on the lower branch, and no plant holds a voltage in it. Either rules it out while an ordinary state exists.
The curve from the base case does not lead to it: the voltages fall, and the curve turns back at the plant's limit at a share of 0.13. Left to itself, that solver
gives 0.941 to 1.029 pu, from the base solution and from flat voltages. So the new value is right, and the script of the original find is wrong in this entry.

That script also demands 0.995 to 1.053 pu for the base case of 63404630, which the last reading did not compute again. The same solver does end there, but with all five plants
at QMIN, one of them 6e-7 pu on the wrong side of its setpoint. Every voltage falls as reactive power is fed in, so that state is on the lower branch too.

The network helpers of `test_replaced_machine_serves_an_old_latest` later moved to `spare_machine.py`. A model that did not move them found the same commands and assertions.

## Changed in f60c9fe5 and dc001dc7

A model that wrote neither read these.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `TakesLittleLongerThanItsLongestSearch` demands `shortfall` for five times area 2's active load | Yes. That is 4,746 MW against a PMAX of 2,362. As the load grows, the acceptance check's reference solver meets the end of the headroom first, at 2.1 times. In area 1 it fails before that end, and the test keeps `diverged` | Yes: one exact reason, and the same 85 exchanges |
| `test_plain_shortfalls.py` lost its mark, and no longer says "however weak its lines are" | No | Stricter: the old line must pass, and a weaker one. The line that must give `diverged` carries 50 MW at most, of 700 MW of headroom |
| The test of the root beside a resonance audits no outages | No | **Looser** alone, but the whole old audit lives on under the mark of `unbroken-curve-is-not-connected`. That mark also excuses any new fault in those outages |
| 131670, 34030 and 713012440 lost their marks | No | Stricter: the first must also be a collapse, and the second the same in other cuts. All its areas are small, so it misses [a larger one](../../bugs/base-case/size-of-an-area-chooses-the-base-state.md) |
| `test_replacement_beside_an_absent_archive.py` waits until the third replica lacks an archived blob | Yes. While that replica has them all, the archive's copy is not the last | The same demand, for the same 20 s. The wait only sets the scene. This was read, and not run |
