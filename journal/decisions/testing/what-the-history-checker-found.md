# What the history checker found

> What did faults on real processes find?

The checker was written from the promises and the docs, without reading the implementation. The first runs were on 6
cores of a 32-core machine that other work kept at a load of 45 to 75, and those of the second reading at 30 to 45.

## Design

| Question | Choice | Why |
|---|---|---|
| How to cut replicas apart | A network namespace each, routed through one with an nftables set of address pairs | On loopback every replica dials from 127.0.0.1, so a packet does not say who sent it. It also forces HTTPS, which found the first bug. |
| Open or closed load | The next snapshot waits for the outcome | Under a fixed period a stalled snapshot is superseded by the next, which is legal, so a stall would not show. |
| What to record of long answers | The bytes without `age_s`, once per digest | Most reads repeat an earlier answer, and parsing them would hold up the other clients. |
| How to tell a torn snapshot | Loads and outputs move by up to 2% in each, and each new model scales its impedances | Every area's voltages from the previous snapshot do solve the AC equations, only not those of the named inputs. A doctored record tests exactly that. |

## Bugs in Tieline

| Bug | How it showed | Outcome |
|---|---|---|
| Over HTTPS, every answer above about 16 kB stalled for ever after its first 44 bytes | In the first run, with no fault, the largest center never gave its area: 9 kB answers arrived, 20 kB ones did not. curl showed the same. Loopback uses plain HTTP, so only a federation on several machines would have met it. | Fixed in fc257da, with a test of answers up to 5 MB |
| The API page said that a center that does not submit gives `unreachable` | It gives `late`, with that center in `missing_areas`, as the protocol page says | The page was wrong |
| A minority that is cut off only in part, from its siblings or from the other centers, stalls snapshot after snapshot | No rule fired, since all were published in time; the column of slowest snapshots showed it. From confirmation to publication took up to 4.7 s at a deadline of 6 s (`--seed 8 --replicas 5`), and a snapshot took 11.6 s at 30 s (`--seed 13`). The stalls come near multiples of a quarter or a fifth of the deadline, so my guess is that such a replica answers probes and only the slow fallbacks get past it. | The guess was right. Fixed: see below. |

Two things looked like violations and are as documented. Two rival submissions during a replica's restart left the ID
with no submission, and the snapshot was refused although only a minority was down. I had expected that to be rare, but
it happened in each of three runs of 80 to 170 s, where 12% of steps have rivals. And with four centers split two against
two, the refusal named all four.

### The stall under partial cuts

`PartialCut` reproduces it in the simulator: six kinds of cut, at 3 and 5 replicas, beginning in each phase and lasting
for three snapshots, at a deadline of 30 s and 40 ms between centers. Ten of the twelve cases stalled.

| Change | Worst cost of a snapshot |
|---|---|
| None | 18.9 s. A minority that could not send to other centers cost 6 or 12 s in nearly every snapshot. |
| A probe's reply says `stranded`, and a replica that loses one whole center probes all the others | 3.3 s |
| A replica that lacks an announcement which others have probes that center too | 2.2 s, and under 0.1 s in most later snapshots of a cut from other centers |

A stranded replica could simply have stopped answering probes, with no new field. I did not build that: after a split of
the federation everyone is stranded, and each would wait for the others to answer first. A replica that has lost only a
minority of the other centers is not stranded, and still costs a fifth of the deadline.

### The long runs

The 30 minutes on one machine and the two runs on 42 machines broke no rule; `docs/guarantees.md` has their figures. The
offline check of 20 minutes' record took 28 s. Two things in their tables looked wrong and were not:

- With a minority cut off, one snapshot took 17.6 s. Two rival submissions held one replica each, and nothing could break
  the tie until the third came back. It was published under a second after its confirmation.
- After a kill of every replica, one was published 51 s after its submission, with a deadline of 30 s. A deadline runs on
  a replica's monotonic clock, and so begins again at a restart.

With `--outside-faults any` refusals are not judged, so I read the three by hand. One named the center that was cut off
for 40 s. The other two were `late`, and named exactly the center whose submission was withheld or tied.

## A second reading of the promises

The promises were listed afresh from the brief, the interface and the docs, before the checker's code was opened, and
then compared with it. Its 17 rules and 21 faults became 22 and 31.

| Gap | What was done |
|---|---|
| Faults were meant to strike mid-solve, but the small study solves in 10 ms, and a snapshot came every 200 to 400 ms | Two faults wait for a submission, and strike at eight moments spread over the last latency. Of 56 such strikes in four runs, 44 fell before the publication. The report prints that count, and CI fails on none. |
| The outage that was tested against the equations was always one of the first 29 of the list: at full size, always area-1's | Any outage, and half the time an islanding or overloading one. Its public entry is tested too. |
| All centers sent the same `measured_at`, so an age from the newest would have passed | Each has its own. |
| No bad input, no snapshot that must be refused for its content, no mistyped or belated ID, no new outage list, no rivals at all centers | A step of the load for each |
| `stays readable` excused a whole center when one of its replicas was struck, and so every center under every minority fault | It excuses only the struck replica, and not even that while a center is cut off whole. |
| 507 was accepted from any disk, and 410 for any outage's detail | Only from a full disk, and never |
| Nothing said that a replica on its own must refuse | `needs a majority` |
| No impostor, lost packets, restored backup, orderly restart, killed majority, or cut between just two centers | A fault for each. An impostor with a true certificate, tried once as a control, became healthy and was reported. |

Delay on the links was left out: the kernel here has no `netem`.

### Following a change of members

Each model and submission names a *layout*: the members and the whole network that their files were cut from. The
check takes one study for each. The alternative was to work out from the clock which charter a snapshot fell under. That
cannot be done from outside for a snapshot that is in flight at the last approval, and it would have had to accept either
answer. With layouts, such a snapshot is published for exactly the network that its clients meant, or refused.

The first run spent 40 of its 73 s on the clients of the center that had left, which waited for outcomes. They now stop.

### What it found

| Finding | How it showed | Outcome |
|---|---|---|
| A newcomer said `published` of the snapshots from before it joined, and then answered 404 for their solutions and for `latest`. The interface forbids that. | `never forgotten` and `latest rises`, over 200 times in the first run through the operator's guide. The test without load asserted the 404. | It answers 410, since 702d0c4. |
| A refusal named a center that had submitted, and had a healthy majority at every moment | `names the absent`, once, with five replicas. Two of them were healthy again 0.3 s before the deadline, and two others were killed 0.2 s before it. | Fixed in 2b37831. `swap_minorities_at_a_deadline` now aims at that moment. With five replicas it gave 11 violations in 38 strikes before the fix, and none in 40 after. |
| A replica that was cut off from its siblings, but not from the other centers, got its own center named as missing, although that had submitted | `names the absent`, once with `--seed 11`; three times in eight cuts once 30% of steps withheld a submission. The lone replica's own `pending` listed its center. | Fixed in 293e5d2. The same search then found none in 16 cuts. |

Two violations were the rules' own fault. A replica that had heard of a solution while cut off from its siblings
answered 503 for it up to 11 s after the cut, and 200 when asked again. The API lets a replica that lags do so, and
`stays readable` now covers only solutions that it has served. It looked as if the read had joined a fetch from the time
of the cut, which was bound to fail.

At full size an ID that only one center had submitted was refused 35.4 s later, against a limit of 34 s. Meanwhile 37 of
the 42 replicas had been restarted, a third at a time, and a restart begins a replica's deadline anew, as documented.
The limit now runs from when a quorum knew of the snapshot. While the replicas that kept running are a quorum it is as
before, and a doctored record shows that.

## A third reading

Another fresh list of the promises took the rules from 22 to 26, with 23 more doctored records.

| Gap | What was done |
|---|---|
| A solution could come long after its deadline, and a lone replica could keep a client waiting | `in time` |
| `late` and `unreachable` were taken for each other, and a state could differ from its event | `true reason`, and more in `one outcome` |
| `wait`, `overdue` and a pending snapshot's `missing_areas` were recorded and never judged | `pending` |
| No read asked for losses, unsolved outages or branch flows, and lost load and slack were not judged | `nothing hidden`. Branches are read once, in the end, since they would treble the record. |

| Finding | How it showed | Outcome |
|---|---|---|
| After a cut of 7.8 s, replicas gave 503 for `latest` for another 8.4 s, while TCP backed off | `stays readable`, with `--seed 2 --period 0.4`. On 42 machines it took up to 6.9 s after cuts of 7 to 10 s. | Fixed by dialling again. The same cuts on 42 machines then cost at most 1.4 s. |
| A cut-off replica took 8.8 s over `latest?allow_stale=true`, asking its silent siblings for a solution | `in time`, with the same seed | Fixed |

A power loss closes no connection, so after one of every machine each event stream waits out its 15 s of silence. I first
took that for a stall of 10 s, but the replicas' logs had the solution published within 2 s of their start.

A later run on 42 machines, on 9770968, broke `publishes`: a snapshot with 1,000 times an area's load was still being tried
at the deadline and ended `late`, and three others were `diverged` only after 26 to 28 s. Since a22d83f such a refusal
takes under 3 s there; [a lottery of descents](../hard-outages/a-lottery-of-descents.md) has the cause.

## Bugs in the checker

| Bug | How it showed |
|---|---|
| Reads with equal bodies were merged before they were sorted by outage. A replica that gave the base case for an outage would have passed. | That doctored record was accepted. |
| Faults struck on a timer. While one snapshot waited out its deadline, up to three in a row met no solve, among them a kill of everything. | The table of snapshots per fault had empty rows. A fault now waits for a publication. |
| When a minority could send but not hear, the fault listed the senders, its sound siblings, as struck. Once `stays readable` excused only struck replicas, it blamed the deaf ones for a 503 that `needs a majority` demands, and still excused the others. | Seed 11. The fault now lists the minority. |
| The first process of a PID namespace ignores SIGTERM, so a run could not be stopped. | It outlived its time limit. |

## Second reading of four scripted races

Their authors had rewritten these tests because they did not produce their race. I removed the rule that each guards, and
looked at how it failed.

| Test | Result |
|---|---|
| `AnAcknowledgementFromBeforeALostDiskDoesNotCount` | Without the fence it failed, but on a harmless schedule: the seal finished first and the refusal was rejected. With the refusal ordered first, both marks win without the fence, and only one with it. The fence's other half, which drops an old acknowledgement that arrives late, could be removed with all 81 store tests passing. |
| `TheSecondPollFindsAWriteThatFinishedDuringTheFirst` | Sound. With one poll, the seal succeeds after the refusal has. |
| `TwoCombinersAtOnceGiveOneSolution` | Sound for converging: four bases compete, and if a replica keeps its first the snapshot is `late`. It does not script two rival proposals to the ledger. |
| `LostDetailIsSolvedAgainAndNeverReplaced` | Sound. Both the dropped details and the crash are needed for the fresh attempt, and a substituted detail breaks an invariant. Its audit compares the keys of the saved outage states, not their values. |

## A fault of the checker's own

With the transport on Asio, every replica whose clock was set ahead stayed unhealthy, and one set back did not. `strace`
showed the cause: Asio arms a timer that is already due at the absolute monotonic time of 1 ns, libfaketime subtracts its
offset from that in spite of `FAKETIME_DONT_FAKE_MONOTONIC`, and the kernel refuses the negative time. No real clock does
so. `history/monotonic_timers.c` now passes that one call to the kernel unchanged. The offsets and the rules are as before.

## A read that began as the siblings died

With seed 7303, on a loaded machine, a read of `latest` began 28 ms after both of a replica's siblings were killed. It took 2.0 s, where 1.5
are allowed. The replica asked only once, at the start, whether they had stopped, and it knows that only after a redial is refused. It now asks
again after half a second. Pausing the two, starting the read and killing them 0.1 s later shows it every time: 2.0 s before, and 0.5 s after.

## A fourth reading, after format 2 and the codes of changes

The promises were listed afresh, and the rules needed no addition: `equations`, `identical` and `reads back` judge a rounded, packed solution as any other.
The gap was in the network. Equivalents as changes, the standby combiner and seals that siblings build themselves run only among far replicas,
and the checker's had always been near. Their metrics showed it: no `equivalent_as_change`, `stood_by` or `seal_rebuilt` under faults.

`--round-trip` now holds packets back in a tunnel device, which needs no `netem`. With seed 9203 the replicas counted at least 1,848 equivalents as
changes, 83 turns as standby, 586 rebuilt seals and 42 restored details. The default study is also too small and kind for rounded paths, so that run had a larger one.

All runs were on `5368c7b`, on 32 cores at a load of 20 to 110.

| Seed | Study | Round trip | Faults | Published | Tested against the equations | Calls | Violations |
|---|---|--:|---|--:|--:|--:|--:|
| 9201 | 600 buses | 0 | All 41 | 546 | 546 | 95,496 | 0 |
| 9202 | 600 buses | 20 ms | All 41 | 477 | 476 | 94,916 | 0 |
| 9203 | 2,600 buses, 110 ties, with collapses | 20 ms | All 41 | 329 | 162 | 68,792 | 0 |
| 9204 | `bench.strained` seed 9302, from case2383wp | 20 ms | 16 | 105 | 49 | 27,910 | 0 |
| 9205 | 600 buses, five replicas | 20 ms | 21, of 9 kinds that strike a minority | 234 | 234 | 54,334 | 0 |

Seed 9204 was run twice. The first run broke `recovers`, and no other rule: five replicas ended by SIGHUP. They were the ones that stood paused when the
shell that had started the run ended. A paused `sleep` ends likewise there, and a running one does not. The second run had a session of its own, by `setsid`.

Under a fault of a minority, the slowest snapshots took 5.7 to 13.6 s. Each had rival submissions that stayed tied for most of that time, and was published within 1.4 s
of its confirmation. Of those that took over 3 s, the longest from confirmation to publication was 2.7 s, with two of five replicas paused.

Still out of its reach are a store of format 1, which `tests/cluster/test_released_data.py` covers, and the expiry of a solution whose roster others share. For that
there is only the store's test of any shared blob. Nothing counts a batch's questions that went as changes, so the record does not show how many met a fault.
