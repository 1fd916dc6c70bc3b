# Standing in for an absent center

> What answers at the ties of a center that an advisory study does without?

## The problem

All that the others have of a center is its last equivalent: voltages, flows and a Jacobian at its X-nodes. The solver asks an
area far more than a linear map can answer: opened ties, paths, blends, links, surveys, and all in its codes.

## Options

Answering each kind of question from the matrix would have been a second implementation of the area's side, to be kept in
step with the solver for ever. It was not built. Instead the equivalent becomes a small network, which the real solver opens.

`bench.advisory` on `west-10k`, each of 14 centers absent in turn, with an equivalent one snapshot apart. The errors are the closest
neighbour's, after its ten outages that move its ties most: the 99th percentile, and the worst.

| Network | Tie flow, MW | Loading, points | Voltage, pu | Of 173 violations: missed, false |
|---|---|---|---|---|
| **Extended Ward: a mesh from dP/dθ, and a condenser at each bus** | 4.8, 19 | 0.49, 8.5 | 0.0048, 0.034 | 7, 0 |
| A second mesh among the condensers, fitted to dQ/dV; negative lines dropped | 32, 340 | 1.4, 16 | 0.0048, 0.041 | 1, 0 |
| The same, with the negative lines kept | 4.9, 19 | 0.5, 9.1 | 0.004, 0.042 | 1, 6 |

The guess was that the worst voltage errors came from the single mesh, which couples magnitudes as tightly as angles. They did not
shrink with a second one, so their cause is elsewhere, perhaps in the absent plants' limits. The second mesh trades missed violations
for false ones, and needs negative reactances, which can get a base case refused. So the single mesh stayed. The other is in
[`experiments/ward-with-two-meshes`](../../../experiments/ward-with-two-meshes/README.md).

On `stitched-62k` the chosen one missed 277 of 4,151 violations, though no loading of the base case was off by over 0.62 points. Those were on 16
elements, of which 4 had no violation in the estimate. In both studies no outage had a state in only one of estimate and truth, of 39,000 each.

## What was wrong at first

The stand-in's units first generated as much as the slack's range allows, with loads to match. That made a small area look
large, so when an outage opened its only tie, the stand-in was the main part and the asker went dark. The output is now estimated from both ends of the range.

Among more than 16 centers only replicas with a batch fetch the equivalents, and the first choice of delegates could miss them all.

A tester then restarted just the delegates while a center was down, and every later study failed. Siblings and further centers are now asked, and
an absent center's equivalent goes to the disk.

## Not done

Other equivalents are kept in memory only, since storing them would cost every snapshot a write. So no advisory study is possible
after a blackout of all from which one center does not return.
