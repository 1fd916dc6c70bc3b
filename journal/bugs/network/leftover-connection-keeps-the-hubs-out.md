# A leftover connection kept the hubs out

**How it showed.** `RandomFaults.ALostRouteFailsNothing` refused a snapshot in about one seed of 100: 187 at `c495293e`, and 19 after an unrelated change to the messages.

**Cause.** A member that had lost the hubs connected to the others itself, and those connections stayed after the cut had healed. A later cut stalled them.
A detour needs a third that is connected to both ends, and with hubs there may be none. The hubs still reached both, but the router prefers an open connection, so
nothing arrived until that timed out: after 5 s in the real transport, and 15 s in the simulator.

**Fix.** A stalled connection that the router no longer wants is closed.

**Tests.** `Hubs.TakeOverFromALeftoverConnectionThatHasStalled` failed on all of its six seeds. It runs the simulator's connections, so the same lines in `Dialer` have no test of their own.
