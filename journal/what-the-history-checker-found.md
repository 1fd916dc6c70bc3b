# What the history checker found

The checker was written from the promises and the docs, without reading the implementation. All runs
here were on 6 cores of a 32-core machine that other work kept at a load of 45 to 75.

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

## Bugs in the checker

| Bug | How it showed |
|---|---|
| Reads with equal bodies were merged before they were sorted by outage. A replica that gave the base case for an outage would have passed. | That doctored record was accepted. |
| Faults struck on a timer. While one snapshot waited out its deadline, up to three in a row met no solve, among them a kill of everything. | The table of snapshots per fault had empty rows. A fault now waits for a publication. |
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
