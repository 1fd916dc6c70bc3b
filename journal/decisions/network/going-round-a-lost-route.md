# Going round a lost route

> Where does relaying sit, so that it needs no setting and the relay can forge nothing?

**The problem.** With the route between two of five centers cut, every snapshot was refused, though the two shared no
tie (`cut-between-two-centers-stops-all`). Every owner asks every area, so each pair of centers must talk.

| Option | Why not, or why |
|---|---|
| Make every replica a hub for such pairs | A hub says who sent an envelope, and is believed. That is acceptable for three that the charter names, not for anybody. Every envelope would need a signature or a key for each pair, and numbers against replays. |
| Calls in `messaging` turn to a third center | The ledger, announcements and studies would each need it too, and the same signatures. |
| TLS inside the frames of the third's two connections | No forgery. But it needs a stream with its own flow control, and a second kind of `Connection`. |
| **A TCP tunnel, with the two ends' own handshake inside** | `Connection`, the pace and all checks of certificates stay as they are, and so does everything above them. The third keeps two sockets and 128 kB for each pair. |

Only the last was built. The tunnel is tested with real sockets: `tests/node/test_detours.py`, and `lose_a_route` in the history checker.
The simulator's connections model it, with a carrier that can fail: `WithDetoursBreakNoPromise` and `ALostRouteFailsNothing`.

**Tickets.** A proxy that is asked in a TLS connection of its own would cost a handshake for each try, and every dead
machine makes all others try for as long as it is dead. So the question goes as a notice over a connection that stands, to
three replicas at random, and only one that has itself been connected to the peer for a second answers. That second keeps a
replica which has just started from getting a detour in a race with its direct connection.

**Only through a third center.** A replica that has lost all other centers could go through a sibling. But its siblings
already do its work then, and it would double the load on their links.

**When.** At first the detour waited until the kernel had ended the cut connection, after 5 s. The snapshot under way lost six
seconds, and studies gave up (`study-gives-up-before-the-detour`). I had feared that an earlier one would replace working connections on a saturated link.

| Option | Why not, or why |
|---|---|
| A longer wait in studies | It leaves the six seconds |
| A shorter limit in the kernel | It ends sound connections on a lossy link, before anything can take their place |
| The protocol's probes | They cannot tell a cut from a pause, and a detour to a paused replica is of no use |
| **Nothing acknowledged for 250 ms and three round trips** | A slow link acknowledges something, and so does a paused replica's kernel. The old connection stays until the detour has reached the peer, and is left alone if it has moved by then |

Only one end dials, and it may have nothing to send. So the other end tells it of a stall, through a third center.

| Five centers, 8,000 buses, s: cut twice before the snapshot, and at 0.3 and 0.6 of it | Near, 0.25 when calm | 40 ms apart, 0.7 when calm |
|---|---|---|
| When the kernel gives up | 6.22, 6.26, 6.14, 6.16 | |
| On a stall | 0.77, 0.87, 0.73, 0.70 | 1.77, 2.12, 1.85, 1.93 |
| And the detour repeats the short messages that the cut may have swallowed | 0.59, 0.78, 0.63, 0.55 | 1.45, 1.53, 1.47, 1.43 |

So a cut added 0.4 s, or 0.8 across a wide area, once.
I was wrong that a full link always acknowledges something: among 14 centers, two links of 2 Mbit/s caused one needless detour in a snapshot. A connection that has got over a loss in the last
half minute now waits four times as long. That run was not repeated. From 64 replicas on, the look for stalls is rarer, and [the wait longer](narrow-links-in-a-crowd.md).

**Sooner.** We had thought that a shorter wait would take a lost packet for a cut. But building the detour takes seven round trips, which is
itself a wait. So the search now begins when an acknowledgement is late, after 60 ms and one and a half round trips, and a ping goes with it.
If only a packet was lost, the ping is acknowledged, and the search ends, at the latest after its handshake. A channel hurries like this once in half a minute,
and never if it is lossy or in a crowd. The look for stalls went from every 100 ms to every 25.

In the middle of a snapshot, the nine pairs of replicas then found the cut one after another, over 0.7 s, each when it next had something to say.
So one stall has the whole center ping all replicas of the other.

`tests/node/time_lost_routes.py`, on four cores of a busy machine, with cuts before the snapshot and at 0.2, 0.4 and 0.6 of it:

| Five centers, s | Calm | The snapshot that the cut strikes |
|---|--:|---|
| 8,000 buses, 40 ms apart, before | 0.59 | 1.52, 1.69, 1.51, 1.49 |
| With the early search | 0.62 | 1.15, 1.26, 1.30, 1.18, 1.07, 1.31, 1.34, 1.14 |
| And the whole center pings | 0.60 | 1.17, 1.24, 1.10, 1.19, 1.11, 1.06, 1.44, 1.12 |
| 8,000 buses, near, before | 0.21 | 0.79, 0.72, 0.71, 0.57 |
| With both | 0.21 | 0.25, 0.30, 0.66, 0.34 |
| 30,000 buses, 40 ms apart, with both | 1.22 | 2.12, 2.12, 1.73, 1.69 |
| Again | 1.38 | 1.90, 1.38, 1.56, 1.71 |

The pings gain 0.07 s in mid-snapshot, which is near the noise. Later snapshots took at most 1.5 times the usual time, but for one of 3.1 s in the first run
on 30,000 buses. Another benchmark shared the cores then, and 32 snapshots of the second run had neither such a time nor a new detour.

**A paused carrier** kept its tunnels silent for up to 20 s, since its machine acknowledges everything. The siblings hid most of that: snapshots took 0.6 to 1.4 s, as they do now.

| Option | Why not, or why |
|---|---|
| Pings through the tunnel | They cannot tell the carrier from a paused peer. Behind a slow second leg they wait for a megabyte, and each new detour would lose the message again |
| **The dialler pings the carrier on their own connection** | Ten pings a second, only while a detour stands. After 250 ms and three round trips of silence the detour counts as stalled |

**What it leaves.** A cut costs about 0.55 s across a wide area, once. So the aim of twice the usual time holds for snapshots of a second or more, and in 9 of 12 cuts
for the shorter ones above. The slowest two were not traced. A long message that the cut has swallowed is not repeated until the protocol probes, which would fit.
Connecting while the ticket is asked for, and shaking hands without the tunnel's first byte, would save two round trips. Less than that needs tunnels that stand ready, for all pairs.
