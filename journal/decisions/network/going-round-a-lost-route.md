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

Only the last was built. The protocol sees a link that was down and is up again, which the simulator's storms already
have, so the tunnel itself is tested with real sockets: `tests/node/test_detours.py`, and `lose_a_route` in the history checker.

**Tickets.** A proxy that is asked in a TLS connection of its own would cost a handshake for each try, and every dead
machine makes all others try for as long as it is dead. So the question goes as a notice over a connection that stands, to
three replicas at random, and only one that has itself been connected to the peer for a second answers. That second keeps a
replica which has just started from getting a detour in a race with its direct connection.

**Only through a third center.** A replica that has lost all other centers could go through a sibling. But its siblings
already do its work then, and it would double the load on their links.

**What it leaves.** The kernel ends a cut connection after 5 s, and the detour follows 0.5 s later. The snapshot that is under
way at the cut waits that long, once. Dialling round sooner, on a second without an acknowledgement, would replace working
connections on a saturated link, so we did not. A carrier that is paused keeps its tunnels silent for up to 20 s. The nine
pairs of replicas draw their carriers apart, so that is a partial cut, which costs a snapshot no more than it did.
