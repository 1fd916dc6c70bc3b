# A live peer that stalled for 5 s was dropped

A lead from the model testers' reading of the code, confirmed by the test below.

**How it showed.** A receiver that stopped reading for 8 s while 40 MB were sent to it lost its connection, and with it
the messages that had waited.

**Cause.** `TCP_USER_TIMEOUT` is there to end a connection across a cut. Linux also applies it to a closed receive
window, although the peer's machine acknowledges every probe.

**Fix.** Once a second each connection lifts the limit if its peer's window is closed, and sets it again when that has
opened. The 20 s without a frame still end a connection to a paused peer.

**What remains.** Whether this was why a hundred centers lost their connections is not known. On one machine
[100 centers publish](../../decisions/testing/earlier-speed-across-a-wide-area.md#what-limits-it), also through a pause of 8 s, and `TCPAbortOnTimeout` stayed at 0.
But loopback drops no packets, and messages that small hardly close a window. On the separate machines TCP timed out
12,000 times, which means loss, and under loss the limit of 5 s still applies. With 300 replicas the load passed 140, and
`up` gave up after 200 s: 413,000 connections had been opened and 54,000 reset, none for a timeout of TCP. Why was not traced.

**Cost.** One `getsockopt` a second for each connection. A cut that begins while the window is closed is noticed after
up to 20 s, not 5.

**Tests.** `TransportTest.APeerThatStallsWithAFullWindowLosesNothing`.
