# Alarms, trends and the check against measurements

> How does a center learn what has changed, and whether its data fit, at no cost to a snapshot?

## Derived, not stored

Alarms could be computed as a center seals, which is on the critical path and needs the previous solution there. Or each
replica could keep a table after every solution, which costs CPU at all three, and differs among them after a restart.
Neither was built. They are derived from the two stored solutions when somebody asks. At the largest center of `faults-65k`
(19,812 buses, 5,181 violations) that takes 0.15 CPU-seconds cold and 0.01 again. A trend costs up to 50 ms for each solution
there, so pages end after 0.2 s and the console draws them as they come. An event has the counts only if its stream asks,
since other followers must not wait for them.

The plain difference of two lists is unsafe. In solution 4 at that center, 65 violations were no longer listed, and only 25 had
cleared. The worst of the other 40 was a branch at 291% whose outage had lost its solution. Those are `unknown`.

## Whose data is wrong

Comparing flows alone blames everybody. With a fifth less load at one center of `stitched-62k`, all 13 others differ from their
measurements. A center's solved export less its share of the slack is what its own readings would export, and another's error
moves that only through losses. That needs nothing from any other center.

The true solution served as measurements, with errors of 1% in flows and 0.2% in voltages. Each center's load was scaled in turn:

| Study | Load | The wrong center is `unbalanced` | Another is |
|---|---|---|---|
| `stitched-62k` | 80% | 14 of 14 | 0 of 182 |
| | 95% | 14 of 14 | 0 of 182 |
| `west-10k` | 80% | 16 of 16 | 0 of 240 |
| | 95% | 15 of 16 | 0 of 240 |

With true loads all 30 centers fit. The tolerances were chosen before these runs, and have met no real telemetry.

A public mark on the solution would also warn the centers that give no measurements. It was not built: it would have to be
computed before the seal, and tells the others something of a center's interior.
