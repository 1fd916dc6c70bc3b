# A wrong clock at the hub erased the others' forecasts

Bug `wrong-clock-at-the-hub-erases-forecasts`, found by a model tester of the core.

**How it showed.** The hub ran four hours fast for one snapshot. Five centers lost their confirmed forecasts at every
replica.

**Cause.** Forecasts were erased by the agreed time, which [was the
hubs'](../network/hubs-clocks-pass-for-the-federations.md). That time also settles all doubt towards the later clock,
which suits ages and is the wrong side for erasing. A center whose own clocks were all fast erased its own.

**Fix.** Erasing goes by `Runtime::surely_past`: the time that both the machine's own clock and those of a majority of
all replicas are known to have reached. A clock that has not been read counts against it. Forecasts that are past, and
not yet erased, do not count towards the limit.

**What failed.** Erasing by the oldest measurement of a published snapshot needs no clock at all. It was dropped on
paper, since a federation that replays old readings would never erase.

**What is left.** If most of the federation's clocks are hours fast, forecasts still go, and a study that needs one
waits for its deadline.

**Test.** `test_fast_clocks_at_the_hubs_move_no_others_time_and_erase_no_forecast` in `tests/cluster/test_hubs.py`, and
`AgreedClockTest.ATimeHasSurelyComeOnlyByThisClockAndMostOfAll`.
