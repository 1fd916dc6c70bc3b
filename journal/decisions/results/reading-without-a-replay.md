# Reading without a replay

> What replaced the replay and the six fallbacks of a read?

## The problem

[A read](reading-an-outage-back.md) had grown to seven attempts in a row: a replay of the lanes, Newton's method with a
nudge and a crossing to the twin root, the replay again, least squares, and three staged solves. The replay tied stored
data to every detail of the lanes, so tuning them could have made old solutions unreadable. That code is in 7ef46f0.

## Options

| Option | Result |
|---|---|
| Store the voltages at both ends of each series capacitor, and hold them in a read | Not built. `stitched-62k` has 556 negative reactances. Only 30 could cancel the lines beside them, but those are in five of 14 areas, and 0.3.0's states would still need the sums |
| Compare the determinants of the owner's correction, held and joined | Not built. It would cost about an iteration for every outage, to catch one in some millions |
| A trial read for every owner | Not built: 4 ms for each outage is twice the lanes' whole time |
| **Newton's method, then least squares with the sums; a trial only where a root is in doubt** | Kept |

The nudge and the crossing were special cases of least squares, so they went too. I had meant to drop the sums from new
states. They stayed, and the general path gained them, because they are all that lets a read know that it has found
the state that was checked. That is also what makes it safe to skip the trial in an area that only answered a hard outage.

The two messages stay: a `BatchState` holds the question's packed voltages as they came, which a double would make
several times larger. Both load into one `StoredOutage`, and one function reads that.

## What failed

Only areas with no tie, and there all five states that 0.3.0 could read only by a replay.

| Attempt | Result |
|---|---|
| Least squares, with the anchor's turn as a further equation | It settled at a residual of 1e-2 pu, a local minimum |
| Solve for the slack again, starting with a step on the intact network | The same five failed: that first step pushed the lost unit's power through the anchor |
| The same from the base voltages | They read. But in seed 84 a step took the slack past the last headroom, where it has no slope to come back by |
| **Keep the stored slack, and share each step's imbalance as the slack is shared** | All read |

Skipping the trial also failed once: the last state of a collapse may have a residual of 6e-4 pu, and then no solution has
its sums. Three reads in 2,000 networks failed so. A state that is not exact now always gets the trial.

## Results

0.3.0 stored and read 23 seeds that had once troubled a read. 197 of those states are in `tests/solver/states-0.3.0.txt`,
and read as they did. So did 7,960 more from fresh random networks, which 0.3.0 had read by a replay.

| First snapshot | Trial reads in the lanes | Stored whole | MB stored, before and after |
|---|--:|--:|---|
| `stitched-62k` | 59 | 0 | 10.9, 10.9 |
| `strained-62k` | 9 | 0 | 10.5, 10.5 |

In 60,000 random networks from seed 30,000,000, with every outage offered to the lanes, all 2.9 million results read back
and passed the audit of flows. Another 60,000 did the same. That cannot show a rate as low as the old one of seven in 20 million.
