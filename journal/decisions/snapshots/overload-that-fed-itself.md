# Overload that fed itself

> Why did a shortage of CPU stop the federation, and which changes ended that?

## The problem

A federation that was short of CPU did not slow down. It stopped. Every wait in `src/round` assumed that a late reply
means a failure, and every suspicion made work: probes, a second copy of each call, another combiner, another ballot.

The simulator could not show this, since its machines and links had no limits. It now has both (`Conditions::cores`,
`link_bytes_per_s`). A message costs 30 µs and 3 ns a byte at each end, a task 10 µs. These are estimates: with them a
hundred centers on a core each need 349,000 messages and 2.4 s, where real processes had needed 340,000 and 1.8 s.

With 40 centers of three replicas on an eighth of a core each, `7dbb7d4`'s logic sent 1.83 million messages in place of
58,000, and published nothing. Of those, 1.68 million were probes and their replies. Replicas called themselves sluggish
203 times, and all 120 combined.

## Each change's own gain

In the simulator, with the same readings in every snapshot and one seed. Each row has one change switched off. The
CPU columns are for 40 centers, and the link column for 14.

| | A quarter of a core | An eighth | 0.78 Mbit/s |
|---|--:|--:|--:|
| `7dbb7d4`'s logic | 12.6 s, 297,000 | refused, 1,829,000 | refused, 265,000 |
| All changes | 6.6 s, 66,300 | 12.9 s, 71,800 | 5.5 s, 7,000 |
| Any stall counts as sluggish, whatever the siblings do | 10.5 s, 164,000 | 27.3 s, 325,000 | the same |
| Waits do not follow the load | 6.5 s, 66,100 | 14.3 s, 87,000 | 22.9 s, 80,600 |
| They do, but not the queue at the own link | 6.7 s, 66,000 | 14.4 s, 75,600 | 10.5 s, 24,600 |
| Probes have no fixed rate | 6.8 s, 66,600 | 13.7 s, 80,100 | the same |
| Combiners take over at once | 6.6 s, 66,300 | 13.1 s, 73,700 | the same |
| One silent center has all others probed | the same | the same | 5.5 s, 7,150 |

So two changes do nearly all of it: sluggishness for CPU, and longer waits for links. The last three gain little once
those are in. They bound what a wrong suspicion can cost, and each has a scene of its own in `overload_test.cpp`:

| Scene | Before | After |
|---|--:|--:|
| 35 of 40 centers paused: one replica's probes in 4 s | 1,170 | at most 948 |
| One center paused in the base case: others that one replica probes | 36 | under 14 |
| Every combiner stalls for 3 s as it begins: combiners | 26 | at most 8 |

The ledger, with 44 centers on 0.05 cores a replica, all registering a model at once. The time includes the start.

| | Ballots | Votes | Seconds |
|---|--:|--:|--:|
| `7dbb7d4`'s logic | 493 | 767,000 | 21.0 |
| All changes | 296 | under 23,300 | 31.0 |
| Every vote goes to all | 258 | 767,000 | 40.1 |
| Turns are not spread | 469 | under 23,300 | 22.9 |

Spreading the turns is a trade: it saves a third of the ballots and makes the last registration later. No snapshot waits
for a registration, and the ballots take CPU from snapshots, so it stays. Letting models share a slot would beat both.

## What failover costs

At 14 centers, with a fault in each of seven phases and three seeds, the mean and worst latency are the same to the
millisecond as before: 1,403 and 1,513 ms with a replica killed, 1,443 and 1,628 paused, 1,394 and 1,450 with the combiner killed,
1,448 and 1,569 paused, against 1,386 without a fault. A third combiner of one snapshot that falls silent now costs one more
wait. Under overload a real failure is noticed later too, by up to 1.5 s.

## Halving the CPU and the links

The target is 1.5 times the messages and 2.5 times the latency for each halving. Each figure is one snapshot.

| Cores for each center | 1 | 1/2 | 1/4 | 1/8 |
|---|--:|--:|--:|--:|
| Simulated, 14 centers of three | 1.6 s, 7,200 | 1.9 s, 6,200 | 2.7 s, 6,600 | 4.5 s, 8,200 |
| Simulated, 100 of three | 2.5 s, 350,000 | 4.9 s, 342,000 | 7.9 s, 356,000 | **23.5 s**, 454,000 |
| Simulated, 300 of one | 4.3 s, 1.92 million | 5.8 s, 1.63 million | 10.5 s, 1.82 million | 21.7 s, 2.13 million |
| Real, 100 of three | 1.7 s, 332,000 | 2.9 s, 405,000 | 5.8 s, 410,000 | **not published** |
| Real, 50 of three | 1.7 s, 88,000 | 1.9 s, 66,000 | **22.5 s, 271,000** | 8.2 s, 93,000 |
| Real, 50 of three, `7dbb7d4` | 0.9 s, 71,000 | 1.3 s, 95,000 | nothing in 30 s | not run |

The real runs are `bench.overload` on four cores of a shared machine: three for the replicas, one for the switch. Other
programs took up to half of them, most of all during the row of 50 with the changes, so those rows' times do not compare. A hundred centers took 16 GB.

**The last halving is a miss.** In the simulator it takes 3.0 times as long. The store then excuses slow siblings and
withdraws that again (130 times), and each such record needs a ballot. That is suspicion which adds work, and the likeliest cause.

With real processes every connection timed out in that step. The tunnels to the switch had overflowed, with 27,000 packets dropped
at the one center that was looked at, so the rig did not carry what it promised. The 45,000 connections' pings and keepalives do
not thin out with the load. Whether the replicas alone would have held is not known. The slow step at 50 centers had such
timeouts too, 4,000 of them, with packets late and not lost. The switch needs more cores before either is measured again.

Links were halved only in the simulator: at 100 centers, from 100 to 12.5 Mbit/s, 2.5, 2.6, 3.0 and 4.3 s, with 350,000,
274,000, 297,000 and 314,000 messages.

Started all at once on 0.4 cores each, a hundred real centers were healthy in 18 s with no failed handshake, and had their
models in the ledger after 22 s and 217,000 messages more. On 0.5 cores, `7dbb7d4` had 59 of 300 replicas ready after about 20 s, with 32,700 failed
handshakes, and was stopped. No snapshot of it was timed at this size, since its two runs were stopped while still registering the models.
Those runs had an earlier rig, which repeated TCP's first segments more often.

## What failed, and wrong guesses

- **Telling only siblings of sluggishness.** That was the plan. But then other centers go on asking a replica that is stopped
  nine tenths of the time, which `Hops.NoneWaitsForAReplicaThatRunsInFits` forbids. The harm lay in who said it, and not in who
  heard. So being held up is told to siblings only, and a replica steps aside, with one message to all, only if none of them is held up too.
- **That was not enough either.** A replica with a batch is busier than its siblings, so its ticks alone were late: 11 stepped aside
  in one snapshot at 50 centers. Now a late tick counts only if nothing else ran meanwhile.
- **Growing the wait with every late reply.** A replica that woke from a pause doubled everyone's wait, and the next pause cost 1,105 ms where the
  test allows 1,000. A pause is one spell of delay, and overload is many, so only a spell that soon follows another counts.
- **Inferring a full link from late replies.** They come after the damage: 22,100 messages at 0.78 Mbit/s, against 8,100 once the
  link reports its own queue.
- **A turn for each combiner, counted from when the watcher named it.** Watchers were out of step, so one of them was always
  ready, and 14 combined. The wait must count from what all see together, the last one's silence.
- **Admitting only the TLS handshakes.** With 100 centers started at once, the 90,000 plain connections overflowed the rig's switch,
  and 27,500 handshakes failed. Connections now take turns too. The rig made it worse, since it cannot slow TCP's repeats of a first segment.
- **A fixed four handshakes at a time** was not built. By estimate it makes 14 centers take a second to connect, in place of a fifth.

## Not done

Work does not enter by credit that the receiver grants. The windows of `protocol.md` already close the loop for each asker, and a
replica that is `busy` is now asked ever less often. No measurement here showed a queue that credit would have shortened.
The survey before a deadline still asks every replica, though at the fixed rate. Under overload it may therefore not finish,
and a paused center may then be missing from a refusal's list.
