# More faults among random feeders

The audit's `--feeders` found these. The last three rows follow the loss of the feeder's source, which is hundreds of times its other units.

| Seeds | How it showed | Cause and fix |
|---|---|---|
| 31562 | `connected` on the fast path, past a turn | A plant crossed its whole range. That sent an outage to the general path only beside a series capacitor, and now does in an area with a resistive line. Doing so everywhere lost a sound outage from the lanes |
| 111006, 112911 | The same, and a state 1.8e-4 pu out | A plant only left its limit. In such an area of up to 100 buses, any switch now takes the general path |
| 131528 | Four feeders that lost their main lines were `connected` on the lower branch, in 0.7.0 too | The fast path went by determinants. After the loss of several lines it now also looks for a reversed mode |
| 5524 | A `collapse` on a curve with no turn | The far side of the turn lay on another piece of the curve, where the headroom ends. A bracket in which it may end is now left to lockstep |
| 20701, 20774, 21549 | A last state at 600 to 1,000 pu | The voltages rise without end at one share. The last state is now taken from before that stretch |
| 3091 | A `shortfall`, with headroom to spare | It had 1.4 kW, or 0.08%. The oracle now takes either reason in the last 0.5%. My first guess, a wide turn taken for a narrow one, was wrong |

The four small networks that [the last audit](../../decisions/testing/the-closing-audit.md) excused by inspection start on a vertical curve, where rounding chose the oracle's direction.
If that leads back, it now leaps to the setpoint from which the curve leads on.

**Tests.** In `tests/solver/test_verdicts_of_hard_outages.py`, by these seeds.
