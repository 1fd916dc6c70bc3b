# Members as delegates

> How do 300 members solve a snapshot without a message for every pair and exchange?

## The problem

Every owner asked every center in every exchange, and every center fetched every equivalent and every manifest from its
author. A small member computes for some 50 µs on a question, and the two messages round it cost three times that. In
`members-120` with three replicas, the protocol threads took 124 of 421 CPU-s, for 706,000 messages between centers and
330,000 between siblings.

All figures are from five cores of a busy machine, with clocks slowed 6.4 times so that they stand for 32. Each is the second
snapshot of one run. Counts are firm, CPU-s good to a tenth, and seconds flatter serial work.

## The design

Centers with at most 16 ties form regions of √n, in the order of the centers that they hang on. The combiner names a delegate in each:
across a wide area, from the half that answered its base case soonest.

| What | How | Calls among n members |
|---|---|---|
| Questions | The owner sends one call for the region. The delegate merges all owners' for each member | √n for an exchange, and n for each gap |
| Equivalents of members | A member fetches all in one call from its delegate | n√n |
| Manifests | Likewise. Each large center's comes by itself, when it is ready | n√n |

- **The delegate is an ordinary callee.** It holds nothing that a caller cannot send again, so `Calls` gives it failover as it is. It
  answers probes while a member is silent, and blame rests on probes, so blame needed no change.
- **Questions stay serialised.** The delegate reads none, and the owner and the member parse on their workers. The keys that all of a
  batch's questions share go once, as a prefix: two serialised messages in a row read as one.
- **Members are always asked at their first replica,** directly or not. So a question that builds on another finds it.
- **An exchange with under three members of a region goes direct.** Hard outages that stay near home then pay no further hop.
- **The delegate has details restored.** Each driver draws a chain ID. After a failure the delegate rebuilds the chains from
  the last 512 kB that it passed on, and repeats them as an owner would. Nothing is parsed before that. Merged details also leave before their answers.

## What each change gave

| Study | Change | Thousands of messages between centers | Protocol threads, CPU-s | All CPU-s |
|---|---|--:|--:|--:|
| `members-120` | None | 706 | 124 | 421 |
| | Delegates | 194 | 56 | 198 |
| `members-300` | Delegates, with a gap of 2 ms for each open order | 879 | 152 | 469 |
| | The gap by the owners' steps, and gathered announcements | 393 | 75 | 293 |

Neither pair shows one change alone. Asking members at their first replica also ended a race that had made 457 hard tasks of 133, and the solver gained 70 CPU-s
between the second pair. Without delegates `members-300` passed 34 GB and was stopped.

Delegates alone were measured later, on one commit with them on and off. Hard outages had by then learned to spare distant areas, which leaves less to gain.

| `members-120` | Thousands of messages between centers; siblings | Protocol threads | All CPU-s | First and second snapshot, s |
|---|---|--:|--:|---|
| Off | 212; 88 | 31 | 97 | 4.0, 4.1 |
| On, with gaps of up to 150 ms | 51; 37 | 23 | 88 | 3.4, 4.9 |
| On, up to 30 ms, and a faster solver | 64; 43 | 23 | 78 | 4.0, 3.8 |

So at 120 members on one machine they save a tenth of the CPU, and no time that these runs can show. With the last row's program, `members-300` took 6.4 s and 169 CPU-s, of which the protocol
threads had 56, for 263,000 messages.

**The gap.** I first let it grow with the orders open at the delegate. But a chain spends most of its time at its owner, so few were open, and a
message had 1.8 questions. Half of what owners take from an answer to their next question gave 9, and made long chains wait. It is now a third of that, up to 30 ms, and shrinks as cores fall idle.
The shrinking was never measured, since the machine was never idle. Two queues for each member, by urgency, doubled the messages and were merged.

**Rotation.** Near members reach a new delegate through a hub, and then connect with it, so a new one for each snapshot brought new handshakes. They now keep theirs for 256 snapshots. That was not measured alone.

## Under faults

`members-120` with three replicas and a deadline of 20 s, one run of each. The fault came 1.5 s into a snapshot that takes 4 s.

| Fault | Result |
|---|---|
| The first replica of every center paused | Published in 5.5 s |
| Killed | Published in 3.0 s |
| One replica of every center killed and started again, on an earlier commit | Published in 9.7 s |
| A whole member paused | All 119 others named just it, within 20.2 s |

`bench.overload.crowd` repeated that at `444cbc01`, on four cores with clocks slowed 8 times. The fault came after 1 s, and each snapshot's base case and one outage were checked.
The first replica of every center was paused, resumed, killed and restarted in turn, and those snapshots were published in 4.6, 3.4, 3.0 and 11.4 s.

In the simulator, with 1% loss, a snapshot was refused while a delegate's calls were probed as long waits are. They are now probed as questions, and so are the owners' calls to it. That scene stayed tight: its snapshots took 5.2 to 9.5 s of 10. A trace of every call showed one chain of 35 to 55 exchanges, each of 74 messages, so half of
them lost one. Finding that took 100 to 600 ms, because probes went by the patience, which grows with the centers and with the loss itself. A question is now probed once it has taken twice
its usual time and four spreads. The same twelve snapshots took 3.3 to 6.4 s, with 72,000 probes in place of 119,000.

**Not restored:** the details of a chain that went partly direct and partly through the delegate, since neither has all of it. Those outages are solved again.

## Why not from 32 members across a wide area

The further hop is a round trip in every exchange. With 36 simulated centers 40 ms apart, and cores to spare, a snapshot took 3.1 s
with delegates, where the journal has 2.7 s without. So regions need 32 near members, or 96 far ones. The second number is a guess: at that size an owner's protocol
thread spends seconds on its messages. Only separate machines can settle it.

## Not built

- **The assessment made once for a region.** It would save each member's parsing and packing of all outages, which is 10 CPU-s among 300.
  But a member would then store what it has not derived from the manifests that it has checked.
- **Each batch's manifest as it ends.** Each large center's already passes on when it is complete, and the last manifest to the decision takes a twentieth of the snapshot.
- **Sending keys once for all snapshots.** Bytes cost little CPU, and it needs state that outlives a snapshot.

## What stands in the way

Of `members-300`'s 169 CPU-s, 56 are still protocol threads, in a flat profile of allocation, wake-ups and TLS. A merged question wakes a member three times: to read, to compute and to send.
Its first second passes before any member has all equivalents, and 0.6 s follow the last outage. The five large owners take 66 CPU-s.

At `b57c9010` its second snapshot took 131 CPU-s, and 4.8 s on four cores slowed 8 times. The five owners' workers had 50, the members' workers 33, and their protocol threads 36, of which a quarter is the kernel's.
No function of ours has over 2. `members-120` took 89 CPU-s and 3.2 s, with 47 at the owners' workers.

**Tests.** `tests/round/regions_test.cpp`, the storms `AmongRegions`, and `Traffic.HoldsNoMarkInWhatDelegatesPassOn`.
