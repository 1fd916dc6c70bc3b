# Three narrow turns in a row were a collapse

**Problem.** `case_ACTIVSg2000` with graft 1090220035 published `feeder-tower-2` as a collapse at 0.907. The outage strikes three like feeders. Their curve turns at 0.907, 0.937 and 0.969,
by 0.021, 0.017 and 0.013 pu, and then reaches an ordinary state.

**Cause.** In a large network the way round a turn ends 0.03 pu down the lower branch. That was measured from the first turn, so the second used up what the first had left.

**Cure.** It is measured from the last point that led forward, beyond the first turn's share. A way that only goes back ends where it did. The outage is solved in 51 exchanges, where the collapse took 50.

**What failed.** Measuring from the point of the highest share. That one lay off the curve, 0.03 pu before the second turn.
