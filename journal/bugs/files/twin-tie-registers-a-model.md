# Opening a twin tie registers a model

`twin-tie-registers-a-model`. It is what the fix of `last-of-two-like-ties-is-no-tie` left, which a model tester of the
importer's fixes found. **It is still open.** The answers are right.

**Cause.** Neighbours may list twins of one identifier and impedance in either order, so only the status pairs the live
halves. The public names then swap, and they are equipment.

**What failed.** The twins were named by their order in the file, whatever their status. No model was registered then.
But where the neighbours listed the open twin in different places, each live half was paired with an open one, and the
snapshot was published with 0 MW on both ties for 90. Nothing in one center's file tells the neighbour's order.

**Weighed.** Swapping the statuses in the snapshot would publish the flow under the wrong line's name. Switches between
the twins and their points would turn existing ties into links of other names.

Two more were weighed for 0.9.0, and not built. One X-node for both twins is exact in the base case, but an outage would then take only the owner's half of one.
And the center could give the live twins the lowest tie IDs in each snapshot. But names, constraints, measured flows and histories all find a tie's line by its ID
in the model, in more than ten places. Which line an ID means is so a part of the model, and a new model is the honest way to say that it has changed.

**Test.** `tests/importer/test_parallel_ties.py`, which is expected to fail.
