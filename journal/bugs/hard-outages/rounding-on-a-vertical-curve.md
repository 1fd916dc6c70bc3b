# Two wrong verdicts on curves that are all but vertical

The closing audit found both, in minor islands of two buses where no plant held a voltage.

| Seed | Wrong answer | Cause | Cure |
|---|---|---|---|
| 712010772, `generator-15` | `shortfall`, with headroom to spare | The only unit started at PMIN, the curve turned at once, and rounding took the slack past that end | An end of the range counts only if the outage moves the slack toward it, or a unit is overdrawn |
| 712016748, `branch-58` | A `collapse` at 0.569. The voltages do sink there, but the curve never turns | A point 0.0001 of the outage off the curve had a residual as large as the level's whole stiffness. The equations are divided by the voltages, so that turned the determinant's sign | A side of a turn is corrected until Newton's step at its own share is under 0.1 pu. That alone did not help, since the factors were kept. On so steep a curve they no longer are |

The second is now `undetermined`, as it already was in every other cut.
