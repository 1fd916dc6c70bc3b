# Doubt marks an estimate's findings

> What should an estimate show of an outage that it does not trust?

## The problem

Three wrong answers of 0.9.0 had one cause: what was missing or doubted read as good news. An estimate
[dropped the worst tie outages](../../bugs/studies/estimate-drops-the-worst-tie-outages.md),
[hid the largest loss of load](../../bugs/studies/estimate-hides-the-largest-loss-of-load.md), and
[cleared an overload that the absent center's scheme causes](../../bugs/studies/estimate-ignores-the-absent-centers-scheme.md).

## The rule

A doubted stage is `undetermined`, and keeps all that was found in it. If it is unlike the latest solution's, or has no
state, that solution's violations and losses are added. A stage with nothing to be compared with may move the absent
center's ties by no more than the tolerance of a comparison.

## Options for the settled stage

None but the last was built.

| Option | Why not |
|---|---|
| Withhold it wherever the absent center moved a device last time | Only the outage's owner hears who moved, and it stores none of that. Every tap would cost a verdict. |
| Rebuild the latest solution's states for their tie flows | A solve for each outage that moves a device, in every estimate. |
| Compare the states' sketches of the flows | States that the linear bound covers have none. |
| Turn the stored voltages into flows by this center's own equivalent | Chosen. It is only linear, but both sides go through the same matrix. |

A difference counts from 2 MW and a tenth of what settling did then, and only where it did something then. What the present
centers' devices newly do is solved truly. So a scheme of the absent center that would fire for the first time is still missed.

On four synthetic areas with 2,400 buses and all kinds of device, 98 outages moved one. With one area absent, 0.9.0 and
this rule both estimated all 564 outages in both stages on the same readings, and 562 on the next snapshot's.

## What did not work

- An inherited outage was first compared strictly with its owner's. That withheld the loss of a tie of 3 MW, which the owner
  lists with two more branches of a busbar. Now it may also do next to nothing.
- A settled stage cannot be added to an estimate's assessment afterwards, since states are stored by the rank of their key.
  It goes in as a manifest of its own.

## What is not recalled

Violations are stored by position. So they are recalled only under the same model, into an island with the same elements, and if
their value passes today's limit. Studies with changes or forecasts recall nothing: a remedy would seem to have done nothing.
