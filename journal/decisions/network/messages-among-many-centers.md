# Messages among many centers

> What did 120 centers spend on messages and connections, and why do all replicas still connect?

**Partly superseded** by [Hubs](hubs.md).

## The problem

`members-120` has 120 centers of three replicas, most of them small. On 15 shared cores at `14755bd` it refused every snapshot at the
deadline of 30 s. With 90 s, one took 46 s and 538 CPU-s, of which the workers had 192. Other programs ran throughout, so every time
on this page is rough, and what goes with the wall time is inflated. The counts are firmer.

| Where it went | Share of the CPU |
|---|--:|
| Ticks that looked up every replica several times, and every open call | About a tenth |
| 0.9 to 1.3 million messages, of which a quarter to a half were probes and their replies | About a third |
| Asking the kernel about each of 130,000 sockets every second | 3% |

A message costs over 100 µs there, at both ends together, since each wakes a process whose caches are cold. So frames count, and bytes hardly.
A small replica had 56 MB, and most of that was the buffers of its 361 connections: Asio's TLS stream keeps six of 17 kB, and we kept a seventh.

## Each change's own gain

| Change | Measure | Before | After |
|---|---|--:|--:|
| OpenSSL on the socket, with no buffers while idle | `members-120` after `up`, GB | 19.1 | 8.5 |
| Upkeep thins out, and idle sockets are not polled | Its protocol threads when idle, cores | 2.5 | 0.55 |
| A gather probes only its stragglers | Probes between 36 simulated centers | 4,254 | 2,024 |
| Those whom all wait for are probed less, and long lists of calls are reviewed less often | The same | 2,024 | 964 |
| Only replicas with a batch fetch equivalents | Messages for them among those centers' siblings | 5,040 | 0 |
| Siblings divide the receivers of an announcement | Announcements between those centers | 7,560 | 3,780 |
| Questions for quick centers leave together | An owner with a long list: departures to one center | 12 | Under 6 |

Answering short questions in one job, and ticks that visit only the replicas in doubt, were not measured alone.

All together, `members-120` took 17 to 26 s, 211 to 244 CPU-s, 17 GB and 408,000 messages, with 16,000 probes in place of 108,000 to 324,000. The protocol threads fell from
303 to 89 CPU-s. That run also had a third of the hard outages, and the ledger's thinner traffic, so the gain is not this page's alone. It predates the divided announcements.
The aim of a third of the CPU is missed: what is left is spread over the frames, and the workers take half.

`members-300`, with one replica each on the same cores and a deadline of 58 s, took 34 to 44 s, 425 to 466 CPU-s, 26 GB and 1.7 to 2.0 million messages in three
snapshots. At least two were hurried by the deadline, and the answers were not checked. Idle, its 300 replicas used 0.9 cores over loopback.

In the simulator, 100 centers of three now meet the bounds on each halving, again with the ledger's changes:

| Of a core and 100 Mbit/s for each center | All | 1/2 | 1/4 | 1/8 |
|---|--:|--:|--:|--:|
| CPU | 2.4 s, 215,000 messages | 4.7 s, 193,000 | 8.6 s, 210,000 | 13.9 s, 242,000 |
| Links | The same | 2.4 s, 177,000 | 3.4 s, 180,000 | 4.6 s, 185,000 |

## What failover costs

With 36 simulated centers, where a snapshot takes 2.5 s, this is the most that a fault added in any of seven phases, in ms. The second column has the gathers.

| Fault | Before | After |
|---|--:|--:|
| A replica killed | 241 | 401 |
| The combiner paused | 334 | 406 |
| A replica of every center paused | 539 | 604 |
| A cut between two replicas | 139 | 361 |
| A replica that reaches only its siblings | 663 | 329 |

That is one seed, and a snapshot without a fault varies by 200 ms. It took 2.5 s before, 2.7 s with the gathers, and as long with the divided announcements,
so a small cost where CPU is plentiful is not ruled out. Up to 16 centers no rule of calls changed.

## Why every replica still connects to every other

The plan was to link replica *i* only to replica *i* of each other center, with siblings forwarding. That saves two thirds of the
connections. It was not built.

Each of two centers may have a paused replica. Of the three routes from a replica to another's sibling, only one is then sure to work, and a
paused forwarder looks connected. The ledger sends also while no snapshot is solved, when nothing probes. So either all that is forwarded takes all three
routes, at seven frames for one, or the transport needs a failure detector of its own, whose wait comes on top of the callers'. And
centers of one replica gain nothing. Cheap connections gave the memory and the idle time without that.

They do not give the start. `up` still spends 340 CPU-s in libcrypto for 65,000 handshakes, on a host whose settings prefer P-384.

## What failed, and wrong guesses

- **All questions for a quick center to its first replica,** so that its siblings sleep. With 40 simulated centers it was no faster than one
  partner for each asker, and it would load one machine of three. I had blamed it for a slowdown from 6.6 to 11 s that the commit before showed too.
- **Bundling as the main gain.** A small owner has one exchange under way, so its questions have nothing to share a frame with.

## Not done

- A small member still hears from every owner, so its messages grow with the centers. Relaying through the centers that it hangs on would end that, but
  an answer's sender would no longer be proved by its connection.
- Pings, the kernel's keepalives and probes are still three things. The kernel's tell a cut from a pause, which no heartbeat of ours can.
- Lossy links. With 5% loss at one of 14 centers, `bench.overload`'s rig gave a median of 4.1 s against 3.2, and 8.3 at worst. Its cores were too busy to tune by.
  Two suspects are untested: `Capacity` takes a twentieth of resent bytes for an overflow, and a lone lost frame waits for TCP's timer of 200 ms.
- A batch still counts only once its hard outages have ended, so a replica that fails takes all of it along.
- Work does not enter by the receiver's credit. No profile showed a queue that credit would shorten.
