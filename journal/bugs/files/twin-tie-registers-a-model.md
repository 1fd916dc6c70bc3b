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

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, which is expected to fail.
