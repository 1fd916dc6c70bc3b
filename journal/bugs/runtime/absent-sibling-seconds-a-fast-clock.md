# An absent sibling seconds a fast clock

`absent-sibling-seconds-a-fast-clock`. No tester found it: `test_wrong_clock.py` failed once, in repeated runs of all tests on a loaded machine.

**How it showed.** A replica whose clock was an hour ahead was healthy, and confirmed a `measured_at` half an hour in the future. Its ages were an hour too old.
The test met this in the 0.3 s between the start and the siblings' connections. With one sibling down it lasted as long as that one stayed down.

**Cause.** [The agreed clock](../../decisions/runtime/an-agreed-clock.md) takes the time that a majority of the own center has reached, if that is later than the federation's. A sibling that had
never been heard counted as having this machine's time, and so did a lost one. So a fast clock and an absent sibling were a majority.

**Fix.** An absent sibling is presumed to have the federation's time. That alone would refuse true times for a moment after the start of a center whose clocks are all ahead,
since the siblings' own service can connect, and make the replica healthy, before the one that read the clocks. So clocks are now also read as that service connects.

**The same mistake elsewhere.** A model tester of this fix found `fast-clock-seconded-by-other-centers-absent`: the federation's median also gave lost peers this machine's time, which
decided it with two centers that each lacked a replica. They now get the median of the clocks in reach, if that is earlier. `NorDoTheLostReplicasOfOtherCenters` failed without that.
With only one other clock in reach, the later of the two still counts.

**Cost.** Two small frames for each connection to a sibling.

**Tests.** `test_a_fast_clock_admits_no_future_time_while_a_sibling_is_down` failed in both its cases without the fix. `SiblingsThatAreOutOfReachDoNotSideWithAFastClock` adds the
start. The order of the two connections has no test of its own.
