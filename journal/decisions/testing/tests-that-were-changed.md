# Tests that were changed

> Was the old test wrong, and is the new one as strict?

A test that is changed after it fails may only have been taught to pass. So every change to an existing assertion,
limit, timing, workload or seed after 37a03e7 was read a second time, with two questions: was the old test wrong by the
promises and the docs, and is the new one as strict?

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 070254f: a restart puts off when a refusal is due | Yes. A deadline runs from when a replica first hears of the snapshot. | **No.** A power cut long after the refusal was due excused it too. Now only a fault that begins before then does. |
| 09abc50: 503 is allowed for a solution that was only told of | Yes, for a replica that heard of it while cut off. | **No.** It also excused one that nothing had struck. Now that takes a fault since the submission. |
| 4cf5c0b: the victims of a one-way cut | Yes. Half the time it listed the sound majority. | Stricter: the majority has no excuse. |
| 7768070: a submission may get 410 | Yes. Tied rivals had no final answer. | Yes, with 8020b10: only if it had a rival, and none was confirmed or published. |
| 8020b10: the checker's rules widened | No | Stricter. Every earlier forgery is kept, and 401, 410 and 507 each need their cause. |
| 702d0c4: 410 in place of 404 at a newcomer | Yes. No 404 may follow `published`. | Yes |
| 3097fc4: the audit takes a state 0.03 pu below the oracle's | Yes. The physics allows any legal limit state. | Looser, as far as that goes: the limit states must differ, the lower buses must be at 0.95 pu or more, and the equations are checked as before. |
| 3097fc4: the audit of a flat start | Yes. It expected an angle that no center was given. | Yes. The oracle still starts from the stored voltages. |
| 40324c9: 2,500 exchanges in place of 1,000 | It guards against a conductor that never ends, and the base case's rungs now add up to 2,080. | Yes. `effort_test` keeps its bounds on cost. |
| e803558: `hedging_test` | It demanded the slow way round a cut. | Stricter: under 1 s, with no stall. The old assertion has a test of its own. When the new one failed at 1,041 ms, the system was changed. |
| 1d5a067: the simulated audit skips a replica that is not enrolled | No | Yes. A ready replica is unenrolled only under a replaced charter, which no earlier storm had. |
| afccef7, 14f47f2: storms and framing | No | Yes. The storms keep their seeds and gain far siblings. The order of frames is still compared exactly. |
| 3d7cab8: the rates in `capacity_test` | No | Yes. They are higher, and the tolerance is the same. |
| 3d7cab8: the ledger's cost test | Yes, and it was left failing: it expected a broadcast that a wide area does without. | Yes. Both networks now have their exact times. |
| f029c09: the digest of a synthetic study | The files gained columns. | Yes |
| The console's words for a refusal | The words changed. | Yes |
| `effort_test`, `lanes_test`, `random_test` | | Only added to |

Each of the two gaps has a forged record that the looser rule let pass and the present one rejects.

## Learning from the votes

An acceptor counts ordinary votes exactly as their proposer does, and the model already lets any replica learn a record
once a quorum has accepted it. So `spec/ledger.pml` needs no change. Three faults were planted in `ledger/tally.cpp`:

| Fault | Noticed by |
|---|---|
| It learns its own record from the votes on another ballot | Both storms |
| It keeps the votes of the slot before | Both storms |
| It counts by a charter that is not the slot's | **Nothing.** The replica must accept, restart under a smaller charter, and then get the late votes. `Amendment.*LearnsNothingFromVotes` now scripts that. |

## Stored boundaries

`VoltageGrid::pack` was rewritten in integers, and `VoltageGrid.KeepsItsBytes` was written after that, so it might have
pinned the new bytes. It also passes against the code of 37a03e7.

## From 255b164 to 57bdff1

A second reader, a model that wrote none of these changes, read them and ran nothing. No limit, timing, seed or
tolerance was relaxed, and nothing was removed. But four forged records, unchanged themselves, now prove less.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| f291e4b: the three earlier forgeries of `no false error` | No | **No.** They change only the status, so the new `check_error_forms` rejects them under the same rule. They would be rejected with `check_errors` gone. Each needs the `error` and `message` that fit its status. |
| f291e4b: the forgery `publishes_what_was_refused` | No | **No.** The new `check_decided_states` rejects it too, so no forgery needs `check_one_outcome`. Only that check compares a served solution with a refusal. It needs a forgery in which every state and event says `incomplete` and a read still succeeds. |
| f291e4b: the checker's rules | No | Stricter. A refusal is due when it was before. The new read with a neighbour's token is the only call newly excused from `reads back` and `no false error`, and any answer to it but 401 breaks `members only`. |
| f291e4b: the workload | No | Yes. Area reads ask for two more lists, and up to three reads at each replica follow the old ones. The faults, pace and seeds are the same. |
| 64e5bc2: `APortInUseIsRefused` | Yes. A busy port is no bad input, and systemd would not have tried again. | Yes. The words are the same, and the error must now not be an `InputError`. |
| 799efb1: `AnEmptyDiskIsNoWitnessAfterTheGrace` | No | Yes. Its body is shared with a new test. The seed, steps, times and empty disk are the same. |
| 065eb3e: `TheLogOfAKilledProcessIsSyncedBeforeItIsRead` | No, but a start now syncs the log itself, so it would have missed `skipped-fsync-at-start`. | Stricter: the database must be synced too. The new sync has its own test and planted bug. |
| 83f2c92: a bound for `BatchAnswer.weak` | No | Yes. It has the bound of `failed`, one entry for each outage, and no other bound moved. `Move.droop_pu` is no list and needs none. |
| 5e6e936: the node tests make the logger before any thread | No | Yes. A node does the same, and no assertion changed. |
| `server_test`, `snapshot_test`, `random_test`, `test_python_client`, `test_docs` | | Only added to |

Both new fields are within the privacy list. `weak` is a status of an opaque key, like `failed`. `droop_pu` steers a
solve, like `ramp`: it is 0, or 0.05 scaled by fixed factors according to statuses that cross already. Neither names or
counts anything inside an area. A peer can infer a little more, though: that an area is near collapse, after an outage or
in its base case, and from its answers under droop, roughly how much reactive range lies near its border. No traffic
test demands that either field crosses.

The four forgeries were then mended as the reader proposed: the three errors are well formed, and
`serves_what_was_refused` is new. On a real record, each is rejected with its own check and accepted without it.

Another reader, also a model, found those forgeries stricter than before. It also read cf5049d, which changed the checks
of the planted bug `store-acknowledges-before-sync`. The new pair is at least as strict for that bug, but no longer shows
that three replicas' seeds detect it. `SeededFaults.*` alone was looser, since a rare path that never ran would have
counted as a catch. Its alarm is now a violation only, as the reader proposed.

## From 86d7e85 to version 0.3.0

A second reader, a model that wrote none of these changes, read them. No seed, workload or time limit was relaxed, and no
test was removed. The solver's audit is stricter in one way and looser in two.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The audit refines every state that the oracle lacks or differs from | It left those to their mismatches. | Stricter. Where neither the oracle nor the refinement finds a root, it is as before. |
| The audit takes a higher root that lies within 0.03 pu of the oracle's | Yes. Twin roots can be that close. | **Looser:** any excess in the sum of the voltages now counts as higher. The state must be within the tolerance of an exact root, so an inexact copy of the oracle's still fails. Of the seeds in `random_test`, 2181504 needs it. |
| The audit takes a state whose limits differ from the oracle's only when read from the outputs | Not shown | **Looser:** a lower twin, less than 0.03 pu down, passes if the two readings disagree at any one plant, and they always do where QMIN equals QMAX. No seed in `random_test` needs it, nor did 114,000 states from seed 9,000,000 on. The refinement needs that reading, but this last comparison does not. |
| `oracle.cpp` | No | Yes. It gains `refine`, and solves as before. `refine` starts a millionth off our slack, which moves no tolerance. |
| The privacy list gains draws and a few small fields | No | More may cross: 32 Newton questions in one message, each with the old bounds. No old bound moved. The traffic test now demands that draws, `weak` and `droop_pu` cross. |
| The simulated network's `connected` and `stopped` | No | Yes. Unless a test hangs up, it answers as before. A dead machine is known at once, as it was, so no storm has a closed link to a live replica. |
| `history/answers.py` | No | Yes. Two checks run under one name, with the same bodies. |
| `paths_test`, `desk_test`, `server_test`, `config_test`, `test_host_names`, the planted bug `stale-latest` | No | Yes. They follow new signatures or share a helper, and assert the same. |
| `test_changing_routes` waits for all connections first | Yes. A connection that opened late never saw the route change. | Yes. The counts and the 30 s are the same. |
| `boundary_code_test`, `test_commands` | No | Stricter: both quanta, and a second `demo` must change nothing. |
| `tests/store`, the rest of `tests/round`, `effort_test`, `lanes_test`, `random_test` | | Only added to. One group of seeds has a new name. |

## Keys, clocks and readers, after 0.3.0

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `server_test`: the limit of connections is now that of waiting reads | Yes. It demanded a 503 from `/v1/health` while 512 reads waited, which was the fault. | It demands the same 503 of one more waiting read, and the same freeing of places. `test_crowded_server` demands that health answers. |
| `server_test` sends `Host` | Yes. HTTP/1.1 requires it. | Yes. |
| The history checker under `wrong_clocks` | It excused any age, and a refusal as "future". | Stricter: only an overstated age is excused. |
| `test_reads_whose_clients_have_left_are_not_computed` | Yes. As first committed it passed on 0.3.0, since its last read overtook the others. | It now fails there. Its yardstick went from the CPU of 100 reads to that of 200, against 500 abandoned ones. |

## Storage, after version 0.3.0

| Change | Why |
|---|---|
| `test_released_data` leaves out violations marked `standing` before it compares | An outage's view gained those entries on purpose, minutes after the test was written. Every entry that 0.3.0 gave must still be there, unmarked and in order. |
| `file_disk_test` takes `.blob` of a read | The port's result gained a second member. It asserts the same. |

## When waits stopped expiring

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `AStartingReplicaAcknowledgesNothingUntilTheGraceIsOver`, `AMajorityOfNewReplicasServesAfterTheGrace` | Yes. They demanded that silence end a wait. | The first now demands a wait of an hour without the ledger, and service once it answers. The second keeps its limit, and demands it of both replicas. |
| The store's and the ledger's tests of a disk that is marked as old, or given away by a cursor | The marks are gone. | Stricter: the same waits, from an old disk that nothing gives away. |
| `ADiskThatWasFullAtACrashIsNotTakenForAnOldOne` | No | Stricter: 5 s, from 70. |
| The two `ColdRace` tests of silence that begins after a ballot | Their rule is gone, since silence no longer counts. | Stricter: `NoSilenceCompletesABallot`. |
| `AWriterThatWasSilentForTheGraceCountsNoOldAcknowledgement` | It rested on a call's timing out within the grace. | `AWriterThatMissedAStart...` demands the same answer with no timing. |
| `TheSecondPollFindsAWriteThatFinishedDuringTheFirst`, now `AWriteThatRacesAStartIsVoided` | Its schedule can no longer finish the write: the start is passed on to the writer. | It demands that the write is voided, and its last assertion is the same. **Looser:** no script now fails without the second poll, whose one remaining job is to show that the polled boots ran at one moment. |
| The store's seeded faults past the grace | They drew only empty disks. | They draw old and damaged ones too, and silences of minutes. **Looser** in one way: a seal from before a recovery is no longer demanded back unless it was published, as the ledger now refuses it. An ID is published only with a saved submission. |
| `SimulatedCenter::start_all` also waits for the stand-in ledger | No. A real replica does too. | Yes. No limit moved. |
| The ledger's storm | It ended before the grace, on purpose. | Stricter in its faults. **Looser** in recovery: where a cold start waits for machines that are gone from over half the centers, and names exactly those, they are replaced with empty ones before recovery is demanded. Seeds draw differently. |
| The whole-system storm | Its faults ended within the grace. | Stricter. Seeds draw differently. |
| Spin: `EmptyBesideSilent` and the rules `GRACE`, `USED_DISKS`, `KNOWN_SILENCE` | They modelled the assumption that P6 lacks. | Stricter: no assumption about silence. `HALF_OF_THE_CENTERS` is new. |
| The planted bug `old-disk-ignores-a-siblings-cursor` | Its code is gone. | Ten new ones. |
| `server_test` gives its scripted overview a message | No | Yes. |

## A second reading of the fault tests, from 0.3.0 to 0.4.0

The reader, a model, wrote none of these changes and did not read `src/`. It read the differences in `tests/store`,
`tests/ledger`, `tests/round`, `tests/cluster`, `tests/planted`, `history` and `spec`, and ran two of the old tests against
the new code.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The storms of the ledger, the store and the whole system draw silences past the grace, and old disks beside them | Yes. They kept to an assumption that P6 lacks. | Stricter in safety. Their seeds now draw other schedules. |
| The ledger's storm replaces machines that were gone for good | In part. A cold start without them must now wait. | **Looser** at first: it also replaced them while a quorum still ran. Mended in 6cc1f3c: only a replica that rightly waits, and names only gone machines, gets them replaced. With machines gone, a recovery still has the grace and 10 s longer than it had. |
| `spec/ledger.pml` loses the grace, and three rules with it | Yes. It counted the silent toward the minority. | Stricter. But `make test` has no search with a lost disk beside a center that is not whole; the one in `docs/ledger.md` is run by hand. Spin does not model the store's witness. |
| `TheSecondPollFinds...` became `AWriteThatRacesAStartIsVoidedOrFound` | Its schedule no longer lets the write finish. | **Looser.** With the dropped assertion put back it fails: the write is always voided. It now asserts that, as `AWriteThatRacesAStartIsVoided`. No script guarded the second poll, until the third reading below. |
| `AWriterThatWasSilentForTheGrace...` became `AWriterThatMissedAStart...` | Yes, by now. Run against the new code, its refusal is confirmed, and rightly: no seal is taken afterwards. | Yes. It has a planted bug of its own. |
| The store's workload forgets unpublished seals at a recovery | Yes. The ledger now takes no such seal. | Looser only by those. `NoSealFromBeforeARecoveryIsPublished` and a planted bug cover the ledger's side. |
| Two tests of old disks that were marked, or given away by a sibling, became one; their planted bug is gone | Their mechanisms are gone. | Stricter: the disk is unmarked, and nobody has read past it. |
| `SilenceThatBeginsAfterTheBallot...`, twice, became `NoSilenceCompletesABallot`; `ADiskThatIsKnownToBeOld...` lost its mark | Yes. They let a silence excuse a replica. | Stricter |
| `AStartingReplicaAcknowledgesNothingUntilTheGraceIsOver` | Yes. It demanded the guess. | Stricter: an hour, and the absent one is named. |
| The store's `start_all` waits for enrolment, and the end of its faults heals all cuts | No | Yes. Long faults need an end, and the checks after it are the same. |
| The whole-system audit looks for the first island's state, where it looked for the base state | The format changed. | Yes |
| That audit also demands a saved state for each collapse, and that a ready replica's center holds all that was saved | Collapses now store one. | Stricter |
| The whole-system storm's silence beside an old disk lasts 3 to 20 s, where it was mostly under 7 and at most 40 | No | Denser, and still past the grace. Other silences still reach 40 s. |
| `AWriteThatARecoveryHasOvertakenIsNotConfirmed` keeps its writer alive; `test_old_disks` publishes beside the stopped replicas; three planted leaks follow the code that moved | No | Stricter; stricter; the same leaks. |
| `paths_test` is deleted | Its subject, the abridging of paths, is gone. | Nothing that it tested remains. |
| `history`: the checker allows `margin`, and counts only dark buses as lost load | Yes, by the new interface. | Yes. A margin must fit its reason. |
| `history`: a restart no longer puts off a refusal | It excused what the product no longer does. | Stricter |
| `history`: a center that was paused for 2 s across a deadline may be named `unreachable` | Yes. It called that center up. The new fault `wrong_clocks_mid_solve` met this three times. | Looser only for that center, and only if the refusal was due anyway. This one is the reader's own change. |
| `history`: no refusal is due of an ID that only an absent center was sent; the record waits for overdue outcomes before it ends | Yes. Nobody could have heard of the first, and the record could end 1 s after a recovery. | Looser only there. A confirmed submission must still get its outcome. Both are the reader's own. |
| `history`: the public list may have `unstudied` | It is new, and `privacy.md` lists it. | Yes |
| `test_commands`, `test_http`, `tiny`, `history/inputs.py` close outage lists with `end,,`; `test_export` expects an apostrophe after `;` | Both are announced changes. | Yes. `test_export` is stricter. |
| `test_monitoring`, `test_against_the_oracle`, `test_probes`, `test_retention`, `test_where_to_look`, `test_console` | | Shared helpers, or only added to |

## When every island was solved

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The simulator's check of a seal demands a state in `AreaResults.islands`, not in `base` | No. The field moved. | Yes. Its demand for one state for each solved outage stands, which is one reason why outages that change nothing are still asked about. |
| `OneWithNoUnitIsAShortfall`, `ATieOpenAtOneEndCarriesNothing`, `ANeighboursNegativeLoadCounts`, `TheClosedHalfKeepsItsCharging`, `Review.NamesWhatMayNotBeMeant` | Yes. They held the rules that were corrected. | Each asserts the new value on the same network, or one with changed loads. |
| `Replay.ComesBack...` passes over areas with several islands | No | Its least count of replays is the same. |
| `StateIndex` gives no states, and not a failure, for a key that it lacks | An area that an outage does not touch now stores nothing. | Malformed states still fail. `verify` no longer demands a state for every solved outage; `collect` demands one for every answer used. |
| The privacy audit lets a mark pass in `SurveyAnswer`, in place of `PieceSurvey` | No | Stricter with `Survey.*`, which pins who is asked and how finely. |
| The history checker's readers also ask for `dc_terminals` | Yes. It took a DC line's power for zero. | Stricter. |
| `ASnapshotHasTheSameEffectBeforeAndAfter` draws no `dcline` field | No | It draws what it drew before. `DcLines.ASnapshotSetsBothEnds` covers the rest. |

## When the ladder gave way to the continuation

The second reading of the 210 rare networks was made at 3fd4903, with the central continuation. They have 940 collapses.
Plain Newton finds a root for none of them, so no file needed `may_collapse`. Version 0.3.0 had no solution for 928 either.
It had called the other twelve solved. Each curve ends:

| Case | Outage, and the share at which its curve ends |
|---|---|
| 5016510 | branch-19 and busbar-37, 0.63 |
| 2125016 | branch-35, 0.72 |
| 855994 | branch-3, 0.31; branch-44, 0.25; generator-3, 0.62; generator-10, 0.96 |
| 7504394 | branch-20, 0.26; branch-29, 0.38 |
| 71200 | generator-3, 0.11 |
| 62694 | generator-12, 0.06 |
| 5258753 | busbar-1. Plain Newton misses this base case, so the audit confirmed the end from the reported one |

After 58c685b, two collapses had a root beyond them. Generator-10 of 5016510 is listed: its curve ends at its margin. Branch-6
of 8956 is not: the curve from its own last state reaches share 1, so it is a fault.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The rare networks are files, and six seeds were added | No | Yes. Every digit is kept. Their lists gained the elements that are out of service. |
| The audit demands the connected state | Yes. It took states at 2 pu, because they were higher. | Stricter |
| The audit follows a shortfall and a collapse, and checks a collapse's last state | No | Stricter. An `undetermined` that either central method solves is a fault in every test. |
| A margin may name a later nose | The rule was new. Where a curve turns back and then forward, the network does carry the later share. | **Looser** than the first nose alone: 22 of the 940. The first proposal took any legal state at that share, and a legal state is no nose. So the curve from the stored state must end within 0.05 of the margin. It was to need a series capacitor too, but two neighbouring plants do the same (9850, 234038). |
| The checkers' rules for the main part, the slack, the reference and `standing` | Yes. The physics changed. | Stricter: every island's reference is checked, and so is an outage's own list of violations. |
| The forgery of a hidden outage says `undetermined`, not `diverged` | No, but the checker now refuses `diverged` for an outage before it looks for what was hidden. | Yes |
| The central continuation crosses the end of the headroom only in steps that move the slack by under 0.02 pu, and resumes a collapse only with headroom | Yes. On generator-9 of 5081384 it ended at 0.745 from the base case, but leapt on to 1 from its own state at 0.742, so it refused both `collapse` and `shortfall`. | Stricter about what is one curve. |
| The test of the budget also runs 9915666 | Yes. It needs an outage that spends over 150 exchanges, and those of 2966 now end within 90. | Yes: the same bounds, on both networks. |

## A third reading, of what only its author had read

The reader, a model, wrote none of these changes. Where it could, it put the old rule back and ran it.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `history`: a center that was paused across a deadline may be `unreachable` | Yes. It could not answer when it was asked. | Looser only by that name, and only in a refusal that something else had made due. The pause still excuses no refusal. |
| `history`: no refusal is due of an ID that only absent centers were sent | Yes. No quorum had heard of it. | Yes. One center that was there and was sent the ID brings the rule back, and `decided` still demands an outcome. |
| `history`: the record waits for overdue outcomes | Yes. It could end before they were due. | Yes. No rule changed, and the wait is one deadline and 4 s. |
| The simulator demands a state in `islands` | No. The field moved. | Yes. Its networks have one island. |
| The history checker's readers ask for `dc_terminals` | Yes | Stricter |
| The store's workload forgets unpublished seals at a recovery | Yes, though rarely. With the old rule back, 2,500 seeds pass for each of three kinds without long silences. Seed 1663 of `ThreeReplicasWithLongSilences` then loses such a seal. | Looser only by seals that the ledger no longer takes. |
| A margin may name a later nose | Yes, for a turn that hardly moves the voltages: in one case the noses at 0.30 and 0.95 are 0.02 pu apart. | **Looser, and without a bound.** Of 955 collapses, 19 use it. In 7 the noses are over 0.1 pu apart, and in one the margin is 0.83 where the first nose is at 0.04. The audit shows that the later nose exists, but not that the curve from the base case leads to it. That needs an oracle that follows a curve backwards, which was not built. |
| `may_collapse`: generator-10 of 5016510 | Its curve ends. | Yes. The list excuses only the root beyond it. The margin and the last state are still judged. |
| The central continuation does not leap past the end of the headroom | Yes. Its end depended on where it began. | Yes. Steps shrink to 1e-4, so only a jump of the slack ends a curve there, unless over 200 pu is lost. |
| The test of the budget also runs 9915666 | Yes. Its lower bound only shows that the budget is reached. | Yes. The upper bound now holds on both networks. |
| `test_the_last_state_holds_at_its_share` | No | Stricter: a tenth of the tolerance, and a share between 0.08 below the margin and the margin. |

Two gaps were closed.

**The store's second poll is needed.** The race with a writer no longer needs it, which made it look idle. But among five
replicas, one poll can read each holder of a seal while that is empty, though no more than two disks are ever lost at once.
Without the second poll, `TheSecondPollFindsASealWhoseHoldersWereEachReadWhileEmpty` loses the seal and confirms a refusal
of its ID. The first script passed without the rule, because a routine poll read the first holder again in time. The
planted bug is `no-second-poll`.

**No DC line had crossed the privacy audit.** It had bounds for their fields, but its marked study had no line.
`HoldsNoMarkOfADcLine` has one inside a center and one between two. It found no leak, and fails on a planted one.

## Two kept cases that the continuation misses

Both tests are **looser**, and neither old test was wrong. Each now asserts the miss exactly, so that any other fault in the
case still fails it.

| Case | Miss | What was tried |
|---|---|---|
| 7820560 | `branch-26` is `undetermined`, and the oracle solves it. The base case is at 2 pu, and on the curve an X-node falls below 0.05 pu, where polar coordinates fail. | A lower floor for voltages; a jump from the furthest point |
| 53946 | The base case is refused. The oracle finds no solution either, but 0.3.0 found a legal root. | Twice the attempts; four times the patience |

`LastState.IsTheBaseSolutionWhereTheCurveEndsAtOnce` used seed 762, whose curve finer steps follow on to a shortfall that the
audit accepts. It now uses a nose that is known in closed form, and no longer covers equations that are singular at the start.

The third reader agrees that these two record misses of the solver, and are no corrections of the tests. Seed 762 passes the
audit as a shortfall, so its old test was wrong to demand a collapse.

Branch-13 of 4782, a new kept case, is listed under `may_collapse` after that reader's check. The central curve turns back at
0.985, from the base case and from the stored state alike, and the margin is 0.981. So the verdict is right by its definition.
But the root beyond is only 0.01 pu from the nose, with no bus under 1.01 pu and two plants in other limit states. `solved`
would be the more useful answer.

## Dropped details, by luck

`BackPressure.DetailsThatNoManifestNamesAreDroppedAndNoOthers` failed after a change that only shifted the simulator's draws. Its
small network left one conductor with unused answers, and word of them travels only with a later question. Over 24 seeds it counted 8
dropped details in 14 and none in 10. It now has the same 700 hard outages and the same seed on the `busy` network, where all 24 seeds
count 828 to 976, and it asks for over 100 in place of over 0.

## The audit, after lockstep

The audit was changed while the faults that it reported were being cured, so it was read a second time, and measured.
One program gave the same claims to three audits: that of 8546caf, that of 58de20d, and the present one. The claims were the
solver's own results for the 893 outages that the searches had flagged, its results for 23,000 outages of fresh networks,
and forgeries made from those. A forged collapse had a true last state, taken from the oracle's curve.

| Forgery | Made | Passed by 8546caf | By 58de20d | Now |
|---|---|---|---|---|
| A collapse where the curve passes a switchback of under 0.02 pu | 33 | 0 | **33** | 0 |
| A collapse at 0.5 or 0.99 | 6,038 | 4 | 6 | 4 |
| A margin 0.1 too low, or 0.09 too high | 48 | 0 | 0 | 0 |
| A lower root | 7 | 0 | 0 | 0 |
| A shortfall in place of a solution | 2,443 | 0 | 0 | 0 |
| A shortfall in place of a collapse | 27 | 5 | 11 | **11** |

The fresh networks used none of the new allowances. The last column below is their use among the 893.

| Change | Was the old test wrong? | As strict? | Used |
|---|---|---|---|
| A collapse may name any place where the oracle jumped, and a solution past a jump is only "a root beyond" | **No.** The solver itself passes switchbacks of 0.03 pu. | **No, and undone.** 26 of the fresh outages have such a jump on the way to a solution, and a collapse there would not have been a fault. It hid one wrong verdict: 65592630, `branch-4`, is a collapse at 0.669, and the curve leads to a state between 0.99 and 1.05 pu. It is solved since 5b27991. | 1 |
| A later nose must be reached by jumps of 0.06 pu | No | Stricter. The stored state alone used to do. | 5 |
| A shortfall passes if jumps of 0.06 pu lead to the end of the headroom | Partly. Neither verdict claims a solution, and the solver's jumps have that bound. | **Looser.** It cannot tell such a shortfall from a collapse. The jumps must now reach the end of the headroom, where coming within 0.01 pu did. | 36 |
| `solved` need not be the connected state, if that is outside 0.25 to 1.5 pu | **Not by the interface,** which asks for the connected state wherever it exists. But most of these curves end at 6 to 22 pu. | **Looser.** Any legal state above 0.25 pu could stand in; now it must be plain Newton's, or between 0.95 and 1.1 pu. Ten of the 40 came from the solver's own search after a curve has run away, and so did 100000294, `busbar-118`, which had passed the old audit at 1.667 pu. That search was deleted for it. | 40, then 30 |
| A fault is judged again with the finest steps, from the other limit state of a plant that is in both | Yes. In 60924142 an ordinary step lands on a branch close by. | Looser in form, since either curve may confirm. No forgery passed by it. | 4 |
| The curve from a last state at share 0 need not turn back | Yes. That state is the base solution, from which two curves can lead. | Yes. The margin is still held to the curve from the base case. | 1 |
| A plant is at a limit only if its output is | Yes. A voltage 1e-7 pu off its setpoint was taken for a limit. | Yes. The rules for limits are checked as before, and equal limit states are judged more strictly. | |

| Other change | Verdict |
|---|---|
| 7820560 must have no fault | Stricter: the miss is cured. |
| 53946 moved to `no-plausible-root` | The same assertion, by folder in place of seed. Its note is a hand argument that no root lies under 2.3 pu; the oracle finds none. 0.3.0 found a legal one, so it stays a miss. |
| `may_collapse` | None was added. That of 4782 is gone, since the outage is solved now. |
| 63371812 was kept for a few hours, and dropped | **A miss.** 8546caf solved its base case at a legal root that the oracle does not find. Now it is refused, so the case tested nothing. 60641746 still covers the read that it was kept for. |
| `test_changed_physics` waits on through a refused connection | The old one raced with the restart that adopts an amendment. It waits for the same condition, as long. |
| `algebra_test` | Stricter. It solves with factors that were mended after a change, against the same dense solution, and checks the sign. |
| `BackPressure.DetailsThatNoManifestNamesAreDroppedAndNoOthers` | The old one depended on its draws. The new one has the same seed and asks for more. |
| New bounds in the privacy audit, and new parameters of `Feeders`, `Inputs` and `random_study` | Only added to. The defaults are the old values. |

**No seeded storm reached a relay.** They have at most four centers, and a tree needs five. The two tests
`RandomFaults.*AmongRelays*` run the same storms on eight centers with 560 ties, and fail if nothing was relayed.

## A strained run that ends on a diverged snapshot

The history checker's run on a strained study, seed 6203, broke `reads back` and `one outcome` at all 21 replicas. Its last
three snapshots had ended `diverged`, and both rules took the last one to be published. `--strained` allows that verdict
everywhere else. To see whether the solver or the rules were wrong, the inputs of all 21 such refusals were made again from
the record. Neither of the oracle's methods solves any of them, nor does 8546caf, and both solve the four published ones that were tried.

So the rules were wrong. In a strained run whose last snapshot diverged, they now ask every replica for that event, and for
the newest solution as `latest` and in its status. Other runs are judged as before. The run was not repeated: the same record
passes. It fails again if it is not marked strained, if the last refusal is `late`, or if one replica gives an older `latest`,
has an older one in its status, or omits the last event.

**A strained history run may end on a snapshot that diverged** (`63a4c41`), read by someone who did not write it. The old rule was
wrong: such runs already allow `diverged` for any other snapshot, and the oracle solves none of the 21 in the record that failed. The new
one is as strict elsewhere, and still asks every replica for the refusal and for the newest solution. It cannot itself tell a true
`diverged` from a false one.

## A shortfall or a collapse

The audit took a `shortfall` wherever the whole outage would have used up the headroom, even if the curve turned back long before.
The solver never used that allowance. Now each verdict must be the one that the curve meets first. The table counts the verdicts of
10,000 networks, from seeds 80,000,000 and 180,000,000, whose curves turn back. It is computed from where each curve and its headroom
end, with 200 limit states tried at a jump, and grants a forged collapse a true last state.

| Forgery | Made | Passed before | Now |
|---|--:|--:|--:|
| A shortfall in place of a collapse | 1,258 | 191 | 63 |
| A collapse in place of a shortfall | 918 | 626 | 195 |

What still passes is true both ways. In 56 and 170 cases the curve turns back at a limit, and a jump of under 0.06 pu leads on to the end
of the headroom; the interface does not say how small a jump is no collapse. In the others the headroom ends within 0.05 of the
nose, which is the accuracy of a margin. The stricter audit newly faulted 5 verdicts of the solver, all collapses of a part with no
unit that shares the slack. Those are cured.

The first form of the rule was too strict. In 15,000 more networks it faulted five true shortfalls, all of curves that cannot take a first
step. In four (170031349) the units have no room either way, so the message "with headroom to spare" was false. In 170034181 a lone bus is left with 11 MW of load, a
PMAX of 6 MW and its plant at a reactive limit, where any voltage holds. That was the oracle's fault, which the looser rule had hidden: the curve runs
to the setpoint at a share of 0, and goes on from there. The oracle now starts such a bus at its setpoint, and a curve that ends at 0 in an island
where no unit can move lacks headroom. The table was computed before that.

That showed a fault of the solver, in 170051264: it could take the same vertical stretch for a nose, and report a collapse at 0. It too now starts
such a bus at its setpoint.

A last state at a share of 0 now passes if it is the base solution to 1e-5 pu. In 170051260, `busbar-2`, one island loses all that held its voltage,
so the oracle's Newton step is singular. That had passed only because the other island was not solved again, and so had no residual at all.

Two claims that the oracle was wrong were checked by a reader who had not made them. Both stand, and in both the oracle now shows the
way itself, by states that obey the equations and the rules.

| Change | Was the oracle wrong? | As strict? |
|---|---|---|
| The finest steps may shrink to 1e-8 of the outage, not 1e-4 | Yes. In 170030083, `busbar-92`, the curve is steep at 0.33 pu and has no fold. Steps that all go forward, and move no voltage by over 0.002 pu, reach the solver's state. | Yes. No step moves further than before, and a jump is as long as it was. |
| A wide jump also starts Newton's method 0.01 pu above and below | Yes. In 70541380, `branch-39`, a limit lies just past a fold, and Newton's method from that corner went to the wrong side. A legal state lies 0.003 pu away, and its curve ends at the solver's margin. | Yes. Only the start moves. The landing is still measured from the last state on the curve. |
| `CentralCurve.EndsAtTheNose` asks for `lacks_headroom` | No. The projection that it asked for is gone. | Yes. `Audit.TellsACollapseFromAShortfallByWhichComesFirst` forges both swaps. |

## The oracle's tolerance at runaway voltages

At 21.9 pu beside a link of no impedance (seed 174043179, `busbar-118`), the oracle's Newton method could not reach its fixed tolerance, and
faulted a state that is right. Above 1.5 pu the tolerance now grows with the square of the highest voltage. A second reader, who did not propose it,
agreed: powers and their rounding grow likewise, so the error allowed in the voltages' ratios stays the same, and below 1.5 pu nothing changes.

## Modest networks

`ed9abe7` lets a network with at most 100 ties, and no area over 500 buses, take 200 exchanges for an outage. The tests' `enlarge` went
from 100 buses to 500. Someone who did not make the change read it.

**For large networks the tests are as strict.** The same networks are held to the same 40 exchanges. But every network of 101 to 500 buses in an
area has left that bound, and the two seeds of `LargerNetworks` became modest with no change to their test. They now run as large networks too, and pass.

**The class is no fair reading of "too small for its work to matter".** On an ordinary day it costs nothing, but nothing bounds how many
outages of a snapshot go to lockstep. These are all single outages, from `solve_study CASE --areas N --load-factor F --each`; CPU times are from
busy, unlike machines. The last column is `ed9abe7` with `modest_area_buses` at 100.

| Case, areas, load | Collapses | `ed9abe7` | `7e56568` | As a large network |
|---|--:|---|---|---|
| case_ACTIVSg2000, 6, 1.1 | 8 | 4 MB, 0.8 CPU-s | 4 MB, 0.7 s | 4 MB, 0.5 s |
| case1354pegase, 8, 1.183 | 174 | 50 MB, 9 s | 8 MB, 2 s | 8 MB, 2 s |
| case2869pegase, 8, 1.112 | 505 | 199 MB, 67 s | 54 MB, 31 s | 49 MB, 18 s |
| case1951rte, 6, 1.11 | 39 | | 133 MB, 59 s | |
| case1951rte, 6, 1.12 | 201 | | **850 MB, 493 s** | 11 MB, 5 s |

`7e56568` doubts a nose only where there is a series capacitor, which the PEGASE cases lack. case1951rte has some: at 1.12, 198 outages take over
40 exchanges, and the dearest sends 7.5 MB, which is past the budget of 5. No test holds a modest network's outage to its bytes. In none of these did lockstep
solve more outages. It turned 7 and 3 `undetermined` into collapses, and once a collapse into `undetermined`. Its gain is on the random networks.

The same reader went through the changes to the oracle and the audit since `c2c9d35`.

| Change | Looser? |
|---|---|
| Shortfall or collapse by which comes first; all states of a collapse at one share | No, stricter. `EndsAtTheNose` lost only the projection that is gone. |
| Finest steps of 1e-8; wide jumps from 0.01 pu above and below | More verdicts pass, but only by way of legal states within the same distances. |
| A lone bus starts at its setpoint | No. With no admittance its equations hold at any voltage, so every state on the way is legal. |
| A curve that ends at 0 lacks headroom if no unit can move | No. The old rule passed that shortfall too, since under 0.01 pu was spare. |
| The base solution passes as a last state at share 0 | Yes, and rightly: it is audited itself, must match to 1e-5 pu, and the margin is still held to the oracle's curve. |
| Newton's tolerance grows with the square of the highest voltage, from 1.5 pu (`7e56568`) | Yes, for runaway states alone. At 250 pu it is 3e-4 pu, at every bus of every island, so the distance from an exact solution says little there. The audit's own check of the equations is as it was. |

## Tests of storage format 2

Read by someone who did not make the change.

| Change | As strict? |
|---|---|
| A forged voltage is changed by 2^-28 pu, through a second coder, and not by 1e-9 pu in a plain double | Yes. That is the least change that the format can hold. |
| The archive's tests count one more shared blob | Yes. The counts are still exact. |
| The simulator's audit unpacks the assessment and the results | Yes. Each comparison is as it was. |
| The released data of 0.4.0 has a solved second island, and standing violations | Yes. 0.3.0's data is held to the same answers as before. |
| The unknown format is 3 | Yes. |

A second reader went through `c52b5c0`, without running it: the retention tests' old counts were wrong for format 2,
whose solutions share one roster, so 14, 6, 16 and 21 rightly became 15, 7, 17 and 22. The tests are as strict, since
the counts are still exact, and no limit, wait or workload changed. A roster erased with the older solutions would leave
`area-2` at 6 blobs, which the old count accepted and the new one does not, but that count is polled until it first
matches, the reads after it may use a cached roster, and no case here has solutions with different rosters.

## Tests that followed the rounded exchanges of hard outages

A second reader, who had not made the change (`9e5c787`), compared them.

| Change | As strict? |
|---|---|
| `JacobianUpdates` bounds the update's `scales` by 4, where it bounded `directions` by 4 times the flows | Yes. There is one scale for each direction, so both bound the rank by 4. |
| The privacy audit drops three list bounds, and has `inspect_counts` | Yes for lengths, but that a rounded list of flows may have 2 entries more than before. The bytes must code back to themselves. A marked value is found only in whole counts or at a fine unit, and not in counts that are changes from the last exchange. `Forged.RoundedLists` shows that each check can fail. |

## The privacy audit, after the codes of changes

A further reader went through `9e5c787`, `8b6733a`, `322b950` and `4304f65`, and had written none of them. The audit had become looser in three
ways. Each is closed, and has a forgery in `audit_test.cpp`. The stricter audit finds nothing in the simulator's traffic, or in that of nine processes.

| Change | As strict? |
|---|---|
| `JacobianUpdates` counts updates by `scales`, and bounds those by 4 | Yes, for the rank. The lengths of `directions` and `flows` are left to the receiver, which refuses any that do not fit. |
| `BatchQuestion.boundaries` is one string with `sizes`, and the bound is on those | Yes. The sizes must add up, and each part must pack again. |
| `Corrections.flows` lost its bound, and must pack again | Yes. It must now have exactly two counts for each X-node of the question. |
| An answer with `lacks_earlier` is not unpacked | It had to have no corrections, but its `proposed` went unread. They are read now. |
| Rounded lists had one bound for all | **Looser,** by 2 entries for flows and slopes. Each has its old bound again. |
| Marks were sought in the changes as they crossed | **Looser.** A load that crossed as its difference from the last flows passed. `Changes` now adds up moves, flows, slopes, boundaries and corrections, and a change from something that never crossed is a finding. |
| `Request.repeats` has a bound of 64 | The bound is the product's own, and has nothing to do with the interior. But **the batches inside were not unpacked:** one with an outage's name for its voltages passed. Every question is now read, wherever it is. |

One loss comes with rounding itself. At the flows' unit of 2^-30 pu a mark under 0.09 pu cannot be told from chance, nor can any in a slope of 16 bits.
A list needs two matches, where one double was enough.

No new field lets out a bus, a branch or a value of the interior.

| Fields | What they tell |
|---|---|
| `is_modest`, `has_series_capacitor`, `has_shifted`, `limits_id`, `last_share`, `share` | A little of the interior: a class of size, a bit or a share. `docs/privacy.md` lists each. `limits_id` is keyed with every bus's angle to the last bit, which no peer has. |
| `known_flows`, `known_jacobian`, `changed_from`, `after`, `sizes`, `Repeat` | Only what has crossed already |
| `all_propose`, `can_wait`, `lacks_earlier`, `droops`, `flattens` | The number of batches, which follows from that of the outages, and the steering of a solve |

The marked study has 12 ties, too few for `Jacobian.rounded` and `changed_from`. Nor did `limits_id` or `last_share` cross in its three
seeds of faults. Those four were judged from the code alone.

## Lost details, now that a sibling restores them

`4304f65` changed two fault tests. The same reader compared them.

| Test | As strict? |
|---|---|
| `LostDetailIsSolvedAgainAndNeverReplaced` forges the digests of the repeated questions | Yes. Seed, faults and assertion are as before, and restoring now cures that very schedule, which lives on as `LostDetailIsRestoredByASiblingThatFindsTheSameAnswer`. With the comparison of digests taken out of the product, it fails for want of a fresh attempt. Its new count of `detail_not_restored` does not notice that. |
| `LostDetailsReopenTheirBatchesAndKeepTheBase` drops the repeated questions | Yes. It has one fault more, and the same seed and assertions. |

## The race on a study with an unsolved island

The race failed on `strained-62k` with "only the peer solves", for a branch in an island of eight buses that has no solution. The peer has only the main island, and
so returned its base case. Such outages are now left out, by the rule that the oracle's comparison uses. A second reader agreed: no outage of a solved island is spared.

## From 3433e12 to version 0.5.0

A second reader, a model that wrote none of these changes, read them and measured what the raised limits bound.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `LostDetailIsRestoredByASibling...` spares a sibling that solved a batch itself | Yes. Only questions that others put can be put again, and it passed by its seed. | **No.** The old victim was no longer tried. Now both kinds are, on 20 seeds: one never costs a fresh attempt, and the other exactly one. |
| `RealLargeDisk.*` drove the patrol directly | Yes, in that a start must check before it opens. | **No.** Nothing showed that a disk has a patrol, or that its alarm stops the process. Both old tests are back, with a disk whose patrol does not rest. |
| `HardOutages.StayInTheirBudgetOfExchanges` left out abandoned starts, and went from 200, 200 and 40 to 324, 324 and 384 | **No.** The fixes cost exchanges, and the product's budgets were raised. | **No.** Abandoned starts had no bound at all. Whole outages take up to 279, 109 and 101, and are now held to 324, 200 and 164, and a last start to 200. The old 40 is not met: 8 of the large network's 20 outages exceed it. |
| `TangledPlants`, from 80 to 137 | No, likewise | **No.** Two of the 13 need it. The others have 80 again, and one for the test of the branch. |
| `Effort.OrdinarySnapshots...`, from 6 to 14 | No, likewise | **No.** They take 5, 10, 4 and 4. Only the second has more than 6 now. |
| `Effort.AHopelessBaseCase...`, from 120 to 240 | No, likewise | **No.** It takes 129, and now has 148. |
| `Effort.OrdinaryOutages...`, from 3 to 4 each | No, likewise | Yes. One of each tests the branch. |
| `PathCode.AnExchangeTakesHalf...` leaves out the bytes of the branch's test | No. That exchange is not rounded, and sends 355 of the 768 kB. | **No.** It still got the allowance for those exchanges, which is now taken out too. |
| The audit demands no root on the lower branch, and tests every state for it | Yes. No such root may be published. | Stricter on what is published. Looser on refusals: a root that falls by 0.07 to 0.11, or is twinless, is allowed and not demanded. The rule is the product's own, on the oracle's Jacobian, so it cannot show that the rule is wrong. |
| Four kept cases must now be refused | Yes. On 3433e12, each has buses that fall when every load draws less reactive power. In 9010687 they are at 0.99 and 1.02 pu. | Yes for the base case. Their outages, about 150, are no longer tried. |
| `RareCurves`: 1.077 pu in place of 12.114 | Yes. An ordinary state comes first. | Yes |
| 58b927f: a falling root passes if its twin is implausible | **No.** See below. | **No.** Any implausible root would do, a lower one too. Now the bus that falls must end above 1.5 pu. |
| `shock_and_return` does not compare a split network with the whole case | Yes. A part that splits off has its own reference. | Looser for those snapshots, whose own equations are still audited |
| The audit of lost load and generation | Yes. It left out the units. | Stricter |
| `Forecast.ABurstWarnsOnlyOnceItHasLasted` is replaced | Yes. It demanded the silence that was the bug. | Yes |
| The tests of rounded series and `round_base` are gone | Their code is gone. | Yes. The reader of the stored form has a test, and `PackedResults.*` have more digits. |
| Released data: an outage's view is compared with the base view's `no_solution` | Yes. It demanded empty lists. | Yes. The values are still the release's own. |
| `RemarksMayBeNumbers...` lost the file with `1,104` beside an empty remark | Yes. It cannot be told from a thousands separator. | Yes. Such files are among those that must be refused. |
| The privacy audit takes 28 leading bits for a close end, and not multiples of 2^-27 | It follows the product. | **Looser** for ends under 1, which may tell more digits. They cross only when asked for. |
| `AFolderInUseIsRefused` | Yes. A held lock is no bad input. | Yes |
| Forgeries in a pool; moved fixtures and helpers; two planted bugs' patterns; new storms, twists and bounds | | The same, or only added to |

**58b927f hides a fault.** The audit had faulted two kept cases, and was then changed. In 311718, `branch-19` is published as solved with
a bus at 0.598 pu, which falls by 1.9 times a rise of the setpoints. Newton's method from 0.9 pu higher finds its upper twin, at 1.83 pu. So that is a
root on the lower branch, and should be `undetermined`. The product takes it for twinless, since it seeks a twin only to about 1.5 pu. An oracle that demanded a return
from 1.5 pu was tried: it still faulted that outage, and also one of 9915666 where Newton's method merely failed. The fault stays open under
`wrong-verdicts-on-random-networks`, and `test_no_outage_is_solved_on_the_lower_branch` shows it on real processes.

The reader changed one test itself. `test_a_backup_taken_at_any_moment_restores_whole` erased a data folder that a replica, killed as it started,
had not yet made. It now allows for that, and asserts what it did.
`Federation.kill` now waits until the process has ended, and not only until its command line is gone. That is no looser: a test that restarts a replica had raced with its lock.

## From version 0.6.0 (7dbb7d4) to the closing check

A second reader, a model that wrote none of these changes, read every change to an existing test, checker or harness.

| Change | Why | As strict? |
|---|---|---|
| Tied rivals get 409, in the tests, the store's workload and the history checker | 410 is gone | Yes. No content that got 409 may ever be saved, a solved snapshot must have a winner, and 410 is a false error. |
| The checker follows the chain of event IDs | They are opaque | Yes |
| A `superseded` refusal need not name an absent center | It may name nobody | Yes. Naming any is now the fault. |
| Registrations in tests send a rank, and two tests of abandoned ones are replaced | A call without a rank reorders nothing | Yes. The pause now comes at 40 moments, with and without a rank. |
| Dead equipment is `solved`, unsolved powers are null, negative load is generation | Intended breaks | Yes. The checker's rule for unsolved islands had lost its forgery, which is back. |
| The stalled removal: the replica is killed, where it restarted itself | That part was a race, and has its own tests | It waited 60 s for the copies, and no longer held health to them. The old 3 s are back, and 0.6.0 fails it. The old scene also passed 6 runs in 6. |
| The Python client's tables take NaN for null | New columns | A slip had left two of the three tables uncompared. Mended. |
| Four spared fields of malformed messages, the skips for a missing scene, 6 MB for collapses | They were weaker than they looked | Stricter: none is spared or skipped, and the limit is 5 MB again. |
| Margins of 84000273: 0.713 and 0.600, from 0.779 and 0.729 | A margin is the first turn | Yes, and the audit now checks them. |
| Pockets at 0.88, 1.92 and 2.06 pu must be `undetermined` | The first is a lower root, and the others are unconnected and not ordinary | Yes. Three scenes had been dropped, and are back. |
| `busbar-19` of 170098126 must be published, where that was forbidden | The old rule of falls was wrong | Yes. The oracle unloads that root to flat voltages with no turn. |
| 65100904 and 198014168 are refused | Their reactances cancel | Yes. Both were expected failures. |
| Tests of hard outages use tiny loads or idle ties where they had idle buses, and one has no lanes | Idle buses no longer choose the method | Yes. The assertions are the same. |
| A collapse within its owner takes 2 exchanges, from 1, and the mean is 3.6, from 3 | Links cost an exchange | **No.** Both limits are the measured values. |
| The large network's pocket may take 160 exchanges, from 5 | Its lower root is no longer published, so another is sought | **No.** It takes 141. |
| The base case of 11768218 may be refused | It fails the test of signs | **No.** When it is, its outages are not tried. |
| `api` may include `grid` and `solver` | It renders their types | **No,** for the check of layers. |

One later change had no second reader. The last state of a collapse in `test_islands.py` must lie between 0.48 and the nose at 0.5, as in its C++ twin.
It had to be within 0.005 of 0.49, and a chain now ends at 0.485. That is less strict.

The test of an archive that hangs removed each file before it made a pipe of that name. A replica that looked in between rightly counted a
damaged blob, which the test forbids. The pipe now replaces the file in one step, and the assertions are the same.

### The new oracle

It includes no header or constant of the solver. It tells the upper branch by unloading to flat voltages, where the solver uses five signs, and it
follows the curve from limit to limit, where the solver tests links. It faults a connected state over 1e-4 pu from the curve's end, a turn of over 0.01 pu before
a connected state or a margin, a margin over 0.05 from a turn up to the first such, and an unconnected state on an unbroken curve. Each has a planted verdict.

As first written it was **not** as strict as the old one. These are cured:

- It did not grade a state that the outage had not moved. After the loss of an idle condenser it passed the lower root, and faulted the upper.
- No test looked at its stalls, which excuse most verdicts. They are now faults in tests, kept cases and studies. A `--random` run only counts them.
- A fault was dropped if the second try, in finer steps, stalled.

One rule is common to both, since the table of verdicts has it: a curve is upper if either end is. The reader took it out, and demanded an upper end.
That found no fault, stall or doubtful branch in the kept cases or in 600 networks from seed 777000000.

It stays looser than the old one in these ways:

| Passes now | Ground |
|---|---|
| Any ordinary upper state after a real turn, if it says `connected: false`. One that lies below another is only listed in a `--random` run | The interface |
| Any verdict with an event within 0.005 of the whole outage | Rounding decides those |
| A missed root that is not ordinary, and a connected state with a line past a right angle | The interface |
| Either main part or reference, where centers are within 2 in 64 | Privacy, though the interface says 1 in 64. `islands_test` holds loads 2% apart, and `test_reports.py` the public order |
| A root that unloads only by way of turns. These are counted | The oracle cannot tell |
| From 1,000 buses on, a low base case is not compared with the curve from lighter loads. Nor does `central_states` grade a root within 0.02 pu of the base case | Time alone |
