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

So a cut adds 0.4 s, or 0.8 across a wide area, once. The aim of twice the usual time holds only for snapshots that take that long. Less would take a lost packet for a cut.
I was wrong that a full link always acknowledges something: among 14 centers, two links of 2 Mbit/s caused one needless detour in a snapshot. A connection that has got over a loss in the last
half minute now waits four times as long. That run was not repeated. From 64 replicas on, the look for stalls is rarer, and [the wait longer](narrow-links-in-a-crowd.md).

**What it leaves.** A carrier that is paused keeps its tunnels silent for up to 20 s. The nine
pairs of replicas draw their carriers apart, so that is a partial cut, which costs a snapshot no more than it did.
