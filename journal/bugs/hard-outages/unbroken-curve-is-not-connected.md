# An unbroken curve was not connected

Two seeds looked like different faults, and had one cause: lockstep trusted the limit states of a rough state.

| Seed | What happened |
|---|---|
| 710000953, `branch-44` | The chain's end was 3e-5 pu from the curve by Newton's step, but that step took a plant past a limit. The legal state lay 0.003 pu away, and every step toward it was refused as too far off the curve |
| 831001611 with narrow ranges, `branch-7` | One plant had switched early. Before the curve had caught up with it, a second reached its limit, and the two together changed the determinant's sign |

In both situations lockstep now solves for the legal state at its present share, at most twice on a stretch, and goes on from there. The counts of an audit of 1,100 other
networks did not change.

**Still open.** In 421132588, `branch-12`, the chain is whole, but the five signs take both its ends for the lower branch, and the oracle does not.
