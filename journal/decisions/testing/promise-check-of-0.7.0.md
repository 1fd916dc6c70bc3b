# The promise check of 0.7.0

> Does a record of what clients sent and got, while replicas failed under load, bear out each promise?

The project's own history checker was written beside the code. It solves nothing, so it cannot tell a false verdict or
margin. This check was made by a model that wrote none of the product, from the requirements and the manual. Its
recorder and solvers share no code with the product or its tests, and are not in the repository.

## Results

No record shows a loss, a wrong state, a missed violation or two different answers. **With 104 members, the promises about
time were not kept** in the last three runs, which shared their cores with other work. No run on quiet cores has shown that
the load was the only cause. **Later changes of the solver, from `ae69b5d8` and `94658833` on, are not covered.**

| Commit | Run | Faults | Calls | Published, of all outcomes | Rules broken |
|---|---|--:|--:|--:|---|
| `3ae9b98` | Imported | 20 | 22,724 | 89 of 232 | None |
| | Members | 11 | 68,150 | 36 of 74 | None |
| `4e70ac70` | Imported | 20 | 19,110 | 96 of 257 | None |
| | Members | 11 | 121,066 | 35 of 81 | 4 refusals under a minority's fault, 19 late outcomes, and no solution in the overload or of a new snapshot for a minute after it |
| `d358bc1d` | Imported, with 15 other faults and silences of 70 s | 15 | 18,314 | 94 of 147 | None |
| `0a699b30`, the candidate | Imported | 20 | 20,944 | 94 of 244 | None |
| | Members | 11 | 92,951 | 36 of 79 | 13 refusals under a minority's fault, 2 late outcomes, no solution in the overload, and 2 sure reads at the start of a cut (see the checker's mistakes) |
| `85956e04` | Imported | 20 | 19,941 | 93 of 198 | 3 settled stages that have a solution were `undetermined` |
| | Members | 11 | 100,169 | 21 of 86 | 13 refusals under a minority's fault, and 5 late outcomes. In the last two faults nothing published, so the upgrade was never activated, and 2 refusals did not name the absent center as `unreachable` |

In the imported runs, most unpublished snapshots were superseded in bursts. The three `undetermined` stages were in one
snapshot that took 9.3 of its 10 s, where the manual allows them. The last run of the members was moved from twelve cores to
six before its last two faults, because its time on them was up.

| Checked on `85956e04` | Imported | Members |
|---|--:|--:|
| Base cases | 93 | 21 |
| Outages solved centrally | 1,533 | 125 |
| States after an outage, read from every center | 206 | 20 |
| The furthest of those from the exact state, in pu | 4.8e-6 | 2.5e-6 |
| Violations compared | 1,492 | 633 |
| Settled stages stepped centrally, and those with moves | 1,504 and 86 | |
| What-ifs solved centrally | 36 | |
| Lists of alarms recomputed | 318 | 40 |
| Falsified records caught | 15 of 15 | 12 of 12 |

Short runs of Texas with made-up controls and of WECC 240 were made on `3ae9b98`, with three faults each. Texas broke no rule.
WECC 240 had one settled stage that was `undetermined` though it has a solution.

## The two runs

| | Imported | Members |
|---|---|---|
| Network | Portugal, from an IIDM file: 379 buses, 302 units, 218 regulating taps, 2,401 limits, about 920 outages | `tieline synth`: 4,160 buses, 260 ties, about 350 outages |
| Federation | 4 centers, 14 replicas, 10 ms apart, `--settle`, a deadline of 10 s | 104 centers, about 180 replicas, 3 hubs, a deadline of 20 s. Two thirds of the centers have one replica |
| Faults, of a minority of every center | Kills, a crash loop, pauses up to 45 s, stutter, one-way and ragged cuts; old, empty and damaged disks | Kills, a pause of 40 s, a cut; old and empty disks |
| Larger faults | A center cut off or killed; a blackout with lost disks; overlapping faults | A whole hub paused |

Each replica has a network namespace of its own. When a minority is back from a lost disk, another is killed. Both runs
also have these:

- **A silent holder.** One replica misses writes, one loses them with its disk, and the third is paused.
- **Overload.** Snapshots come several times faster than they are solved, beside a flood of studies and heavy reads, and
  a minority dies meanwhile.
- **An upgrade** to `next_tieline` in three stages, with other faults between them. The imported run also rolls one back.

Clients at every center send new models, rival and repeated submissions, bursts, late, absent, partial and impossible
readings, and open ties at one end or both. They read everything from every replica, follow every event stream, run
studies, set forecasts, and add and withdraw tokens. The imported run's later models add voltage limits,
voltage-dependent loads, narrower tap bands and triggered schemes. In the end a minority of each center is killed, and
every solution is read back.

## The promises, and how each was checked

| Promise | What the record must show |
|---|---|
| P1: one snapshot and one model for each area | The whole network is rebuilt from the confirmed inputs that the solution names. All centers' voltages together balance every bus, and give the reported flows. No two submissions have the same readings |
| The base case is the right one | It is that of a central Newton solver, with its slack, reactive limits, and remote and shared regulation. A snapshot that the central solver solves is not refused as `diverged` |
| Outages are right, and none is screened out | The list is the models'. Sampled outages are solved centrally, and in the imported run all those of one snapshot. States agree to 1.2e-4 pu. No violation is missed or invented, and lost load and `connected` agree |
| A verdict says what was shown | For sampled outages without a solution, a central continuation stops too, within 0.06 of the `margin` |
| The settled stage follows the manual | Taps, shunts and schemes are stepped centrally by its rules, to the same positions and violations |
| P2: saved and identical | Every read of a solution is the same at every replica, before and after each fault, and without a minority. Keys never change. Nothing shown is later 404 |
| P3: order and age | `latest` never falls at a center. All event streams are equal, through reconnections. Ages are right to 0.5 s |
| P4: refused, never filled in | Each confirmed submission has one outcome, within 4 s of the deadline. A refusal names the absent or suspect center and no other. A minority's fault refuses nothing |
| P5: privacy | A center's answers have only its own buses |
| P6: faults cost only time | A replica that lost a write is not healthy while the last holder is silent. One that is cut off confirms nothing. No confirmed model is lost, no replica ends by itself, and publishing resumes unaided |
| Submissions | At most one content is confirmed for an ID. It gets 200 again, and any other 409 |
| The API | Filters and pages equal the whole list. `wait` holds. Status and metrics agree with the events. Errors have a word and a message |
| Overload | Some snapshots publish throughout, and only a later snapshot supersedes one |
| Upgrades | Nothing is refused. The new version is active only after the last replica has it, and the old program then exits with 2 |
| Studies | One without changes equals the solution. A what-if equals the central solver's answer. A confirmed forecast is used. An advisory study says so, and has no `solved` outage. None becomes an outcome |
| Alarms and history | New, standing and gone follow from the two solutions' violations, and the counts are equal at all replicas |
| Tokens and the audit log | A token is never taken after its confirmed withdrawal. Every confirmed submission is in the log |

## That the checks can fail

- After each run, its record is falsified in one way at a time: 15 ways for the imported run and 12 for the other. Examples
  are a voltage moved by 3e-4 pu, violations or moves left out, a forgotten solution, a `latest` that falls and two confirmed
  rivals. Each must break the rule that is meant for it.
- A program was built with the planted bugs `stale-latest` and `sweep-misses-an-overload`. Five faults and 22 solutions
  showed both: 12 wrong reads, and 23 lists with a missed violation.

## What it found

- **A wrong margin, cured in `ac9fceef`.** In Texas, 133 taps run away after the loss of a unit. The settled collapse had a
  margin of 0.0125, where the central continuation reaches 0.994. That stopped at 0.0125 too if it set the ratios at once and
  cancelled them by injections, which showed the cause. The margin is now 0.997.
- **Refusals that were not recorded, addressed in `62b1653d`.** After an overload of 104 members, 15 snapshots stayed pending for
  up to 160 s past their deadline, while later ones published. The first guess was a duel of proposers. The simulator showed
  inquiries that fed themselves, and excuses that starved refusals in the ledger. After the cure, five outcomes were still
  over 4 s late. The three that were looked at came 4 to 7 s after the deadline.
- **Open, and not understood: advisory studies that fail as `tie_disagreement`,** though no model changed a tie. That happened
  17 times, in both runs of `4e70ac70`, `0a699b30` and `85956e04`. It did not happen on `3ae9b98`, so it may be a
  regression. Eight combinations of a tie's breakers did not bring it about
  without faults. Such a study gives no result, so it is a refusal and not a wrong answer. It has no test.

## The checker's own mistakes

- It began as a recorder for 0.6.0. It was adapted to the changelog's breaks: opaque event IDs, 409 for tied rivals, null
  powers, negative loads, dark outages and `connected`. The solver for named models, the what-ifs, tokens, alarms, overload,
  silent holders, upgrades and falsified records are new.
- Its first named solver gave the to end the whole of `b_asym_pu`, where the manual says half, and took hidden buses to
  have no load. It also counted a root at zero voltage as a solution.
- The manual does not say what a tap does once an outage has cut its path to the bus that it regulates. The product stepped
  one in its usual direction. Such outages, and those within 5e-5 pu of a band's edge, are not judged for their moves.
- Among the members it dated a cut from before the packet filter had taken it. Two reads of `latest` were answered 0.55 s after
  that date, and all from 0.7 s on got 503. It now dates a cut from the filter's return, and none of the next run's 304 calls at
  such replicas broke the rule.
- With three replicas in all 104 centers, on eight cores' worth of a busy machine, it never finished. A switch in user space
  starved first. Then nothing published until the hubs got a larger share of the CPU than the members, and even then a minute
  passed without a solution after two of three faults. Those runs were stopped, and not judged.

## What was not checked

- What crosses between centers, on which P5 rests. Only the project's own privacy tests see that.
- Missing syncs, since a kill keeps the page cache. Also full disks, wrong clocks, retention, archives, restores, keys and
  changes of members.
- Speed, large areas, and distance among the 104 members. The machine was shared, with a load of 50 to 500 on 32 cores.
- DC lines, nodes and switches, compensators, regulating phase shifters, and schemes without a trigger.
- Whether the importer reads the file rightly: the central solver starts from the imported model.
- Minor islands of the imported model, except that they balance. The accuracy of advisory estimates.
- The console and the Python client.
