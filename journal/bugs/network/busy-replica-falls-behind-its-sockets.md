# A busy replica fell behind its sockets

> A busy replica read too few frames, and its center seemed to have no majority

Bug `busy-replica-falls-behind-its-sockets`, which CI's fault tests found on a loaded machine. No tester had.

**How it showed.** Two runs of the history checker broke `true health`. Just after siblings had lost their disks, a replica that was not struck answered
`/v1/health` with 503 after 2.1 and 2.4 s: "no majority of this center's replicas answered". Its center had a bare majority. The replicas' logs were lost.

**Cause.** A connection gave up one frame in two turns of the protocol thread's loop: one turn for the TLS record, and one for the frame. A turn is long
while a replica serves a sibling's catch-up on a busy machine. At 30 ms a turn, it read 17 frames a second from each peer, whatever had arrived. A sibling
that was less busy sent more, and repeated what went unanswered, so the queue grew. Timers fire in every turn, so the limit of 2 s ran out with the
request or its reply still in a socket. A bare majority needs every member, so one such replica was enough. The reading code is older than this release.

**Fix.** A turn reads all that has arrived on a connection, up to 64 KiB or 256 frames (`Conduit::take_frames`, `Connection::has_frame`).

**Cost.** Up to two more system calls for a frame that comes alone. Its effect on a snapshot's time was not measured.

**Test.** `TransportTest.ABusyReplicaReadsAllThatHasArrivedInAFewTurns`. Without the fix, 100 frames took 199 turns.

**On the real system.** Four runs of `python3 -m history run --faults empty_disks --seconds 70` shared some cores, two with the fix and two without. All data was in
memory, each replica was probed ten times a second, and the protocol thread of one replica in each center had a lower priority.

| Cores, nice | Slowest probe before | After | "No majority" before | After |
|---|---|---|---|---|
| 8, 10 | 1.28 s | 0.71 s | 0 of 10,665 | 0 of 11,476 |
| 8, 16 | 1.77 s | 0.96 s | 0 of 10,463 | 0 of 11,210 |
| 4, 16 | 3.09 s | 2.47 s | 46 of 8,757 | 4 of 9,537 |

The last row, with 48 replicas and their clients on four cores, gives CI's very violation. It also shows that a replica which gets too little of a core still
misses the 2 s, and then snapshots too: fault tests need the cores that `tests/side_by_side.py` allows them.

**Not shown.** That CI's two failures had this cause. It is the only one that reproduced them.

**Guessed wrongly.**

- A stalled `fsync`. The center that failed in the short run keeps its data in memory. In 13 minutes of these loops, the slowest of 34,968 syncs on the shared disk took
  0.18 s. For the second failure, whose data was on that disk, a stall is not ruled out.
- Fencing, or the ledger's fetches. A build that logged slow commits, held messages and fetches that timed out showed none of them at the two
  siblings that left each other unanswered for over a second. They were connected and at the same position, and their timers ran 10 and 30 ms late.
- Without heavy load, 46 episodes on disk and in memory gave no probe over 0.4 s.
