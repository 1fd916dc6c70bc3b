# Every replica a latecomer

> Why did a whole member's restart make a snapshot take ten times as long?

**Seen.** Among 40 members, a center that restarted early in a snapshot took it from 2.8 s to 50 and 52 s on four cores. The cores were idle,
and the next snapshot was as fast as ever.

**Cause.** Among many centers, a replica that has missed the base leaves work to its siblings: it declines each request once, and serves a caller that comes back.
After a whole center's restart all three did so, for the rest of the snapshot. A caller comes back after 0.4 s, so each exchange with that center
took that long, and a collapse has a hundred in a row.

**Wrong guesses.** That the new connections counted as far, and that one slow answer had spoilt the estimate by which questions are held back.

**Cure.** A replica is no latecomer once a caller has come back, or its attempt is lost. The same two restarts then took 7.2 and 7.3 s: 1.7 to
start and connect, 1.5 until all knew that the base was lost, and the snapshot once more.

**Test.** `ManyCenters.SolveOnceMoreAtTheUsualPaceAfterAWholeCenterRestarts`.
