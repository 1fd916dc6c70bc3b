# Opening a twin tie registers a model

`twin-tie-registers-a-model`. It is what the fix of `last-of-two-like-ties-is-no-tie` left, which a model tester of the
importer's fixes found. **It is still open.** The answers are right.

**Cause.** Neighbours may list twins of one identifier and impedance in either order, so only the status pairs the live
halves. The public names then swap, and they are equipment.

**Weighed, and not tried.** Keeping the names would pair a live half with an open one. Swapping the statuses in the
snapshot would publish the flow under the wrong line's name.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, which is expected to fail.
