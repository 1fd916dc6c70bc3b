# The hubs' clocks passed for the federation's

Bug `hubs-clocks-pass-for-the-federations`, found by a model tester of the core.

**How it showed.** The only hub was 600 s fast. All 15 other replicas called their own clocks wrong, and took readings
from the future.

**Cause.** A replica read clocks only over its own connections, so its median was that of its center and the hubs.

**Fix.** A member names, in a question to its first hub, the replicas that it reaches and has not read. The hub answers
how far each is from its own clock, so its own error cancels. All are read again once in a round of the clocks. A hub of
0.7.0 ignores the names, so the cure needs upgraded hubs and no protocol version.

**Cost.** About 25 bytes for each replica in each round, at each member. For up to a second after a start, a member
still knows only the hubs' clocks.

**Test.** `test_fast_clocks_at_the_hubs_move_no_others_time_and_erase_no_forecast` in `tests/cluster/test_hubs.py`, and
`AgreedClockTest`.
