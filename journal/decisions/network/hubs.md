# Hubs

> How do hundreds of replicas reach each other without a connection, and a wake-up, for every pair?

## The problem

`members-120` has 360 replicas, and so had 65,000 connections. Their handshakes took about 340 CPU-s of an `up` of 33 to
45 s, on a host whose settings prefer P-384. A snapshot took about 200 CPU-s, and the solver alone needs about 70. Profiles of
the protocol threads were flat: each message or timer wakes a process whose caches are cold, and that costs more than
anything it then does.

## The options

| Option | Connections | Why, or why not |
|---|--:|---|
| Replica *i* with replica *i* | 22,000 | Centers of one replica gain nothing, and no frames are shared. |
| Connections on demand | 7,000 at first | Leads change from snapshot to snapshot, so it tends to all with all. Nobody knows whether an unconnected replica is down. |
| Rows and columns of a square | 7,000 | The smallest member, on the slowest link, would carry others' traffic. |
| Each member below its parents in the grid | About 2,000 | Models are not in the charter, and the ledger must run before any is loaded. |
| **Three centers as hubs** | 3,900 | Built. |

Only the last was built, and the other counts are arithmetic. The hubs work below `Link`, so the ledger and the rounds did not
change. The price is that a hub is trusted to name a sender, though never a sibling. So the hubs stand in the charter,
where every center approves them.

They are used only where they are near. By estimate, small members send each other 80 MB in a snapshot of `members-120`, which
would take a hub over 6 s at 100 Mbit/s. Across a wide area each replica has a core of its own for its handshakes, so there
all still connect with all. **Hubs therefore help replicas that share machines or a site, and do nothing for a far member.**

## What it gave

The machine was shared, with a load over 60, and these runs had six of its cores. Clocks were slowed 7 times for `members-120` and 9 times
for `members-300`, with `bench/overload/slow_clock.c`, so that six cores stand for a whole machine. That flatters serial work, so
the seconds are too low, and the CPU-s are firmer. Each is one run, and includes what the solver gained meanwhile.

| | `up`, CPU-s | First snapshot | Second | Messages, and TCP segments with ACKs |
|---|--:|--:|--:|--:|
| `members-120` | 113 | 4.2 s, 127 CPU-s | 2.7 s, 88 CPU-s | 411,000; 333,000 |
| `members-300`, one replica each | 70 | 8.5 s, 280 CPU-s | 6.7 s, 260 CPU-s | 2,369,000; 456,000 |

A message through a hub counts twice. Without slowed clocks, on the same six cores:

| `members-120` | `up` | Its CPU-s | A snapshot, within 150 s |
|---|--:|--:|---|
| All with all | Not in 200 s | | |
| Hubs, and a connection to whoever has had no route for 6 s | 99 s | 580 | No |
| Connections only without a quorum | 61 s | 350 | No: not even its base case |
| Authorities parsed when needed, and the floor on allowances below | 32 s | 170 | No: it reached the outages |

The last two changes were not measured apart. The last cures below came after these runs, which were not repeated.

## What failed, and wrong guesses

- **Connecting to any replica that no hub reaches.** Busy hubs look like absent ones. 42,000 connections were opened, and made
  them busier. But a solution needs the hubs' centers anyway, so only the ledger ever has to do without them. A replica now
  connects by itself only when the hubs have long given it no quorum.
- **Telling everyone at once that a hub is silent.** That is needed when only the link to one replica is cut. Under
  overload it was 4 million messages in one start. It now waits for a long silence, and has a fixed rate.
- **A hub has one thread's share of a crowded machine.** With 200 threads queueing for six cores, replies through it took longer than the most
  patience, of 2 s. Centers then counted as lost, and siblings asked each other about them at every tick: 4,000 probes
  from each replica. In a crowd the patience may now grow to an eighth of the deadline, and those questions are paced.
- **Late replicas and their siblings keeping each other probed.** I took that for the cause, and cut the loop. The
  simulator counted 3,436 probes with the cure and 3,370 without, so it was removed.

## Ticks

While they waited for one long chain of exchanges, 115 small replicas used 1.7 cores, much of it in ticks. Where all peers are
near, the allowance now has a floor of 1 ms for each replica, and ticks, probes and retries stretch with it. Up to 80
replicas nothing changes. With 360, a paused replica is noticed after 0.36 s in place of 0.08.

At that rate the survey before a deadline no longer finished, and a center that was paused in the base case went unnamed. It now
goes out in one pass.

## The `undetermined` outages of `members-300`

I had put them down to the deadline. But 95 remained in a snapshot that was not hurried. The snapshot's budget took
each of 299 areas to be as large as the owner, so a question was charged at seconds. An area with fewer ties is now taken to be that much smaller. In
`solve_study`, that left 3 of 82.

## Under faults

With two hubs among six centers, the history checker found every promise kept under each of its 41 usual faults.

With 100 centers of three replicas, the command below **passed on 32 cores, and does not pass on six**. The pass is one run of 3.5 minutes
at `3ae9b98`, with about a third of a core for each center. The table is from the earlier runs, in which they shared six cores with the checker and other programs, which is under a sixteenth of a core
for each center. The deadline was 40 s, and a snapshot without a fault usually took 3 to 9 s.

| Faults | Result |
|---|---|
| A minority of every center paused, or cut off; a center paused briefly, or killed | No violation was listed for them in two runs. The slowest snapshot took 25 s. |
| A minority of every center killed, and all hundred started again within that snapshot | In both runs that snapshot was refused as `late`, and some 50 event streams were silent for over 7 s. No answer was wrong. |
| The same fault alone, with a minute before the restart | Every promise was kept in one run. The slowest snapshot took 30 s. |

The first run showed that a busy hub passed for a distant one, by up to a second. A ping's wait in the socket was judged by the last bytes that had
come, and at a hub those never stop. Such pings now get no echo. That ended the false distances, but not the refusal. The hundred
starts were spread over 20 s and more.

```sh
python3 -m history run FOLDER --synth '--areas 100 --buses 3000 --ties 300 --contingencies 200 --snapshots 4' --deadline 40 \
  --period 3 --inspect-every 3 --faults kill_minority pause_minority cut_minority pause_center_briefly kill_center
```

## Not built

- **Work by the receiver's credit,** except [for long answers](credit-for-long-answers.md). The receipts bound nothing, though a hub's delay does stretch the senders' waits.
- **One heartbeat for all purposes.** A replica has one with its first hub. Pings and the kernel's keepalives remain, on a thirtieth of the connections.
- **A member's cost that does not grow with the members.** Its wake-ups no longer do. It still parses a question, an equivalent and a manifest from each.
- **Two levels of hubs,** which would share the first hub's work among all nine. That is the next step if a hub's thread is the limit.
