# One snapshot still chose between two sound roots

Bug `earlier-snapshot-still-chooses-the-root`, found by a model tester of the solver's fixes.

Eight buses had two sound roots, at 1.007 and 1.058 pu, with different units at their limits. One snapshot with 10% less reactive load had only
the higher. From then on the first readings gave that one too.

The base case took any sound root within 0.02 pu of the last solution. That bounds one snapshot's step, and not the distance from the root that
the fixed starts give.

Now the fixed starts always go first. The last solution is tried only if they find no sound root with headroom, so there it can still decide the state.

## Cost

Every snapshot costs what a first one does. With the voltages of their models, `stitched-62k` and `strained-62k` take 4 or 5 exchanges, and no longer solve
twice after switching. From flat voltages `stitched-62k` takes 9 exchanges and about 1 CPU-s, now also when it only drifts.
A small network with a low
voltage now searches for a higher root in every snapshot, and tells its `sag` each time: 27 exchanges for at most 5, with two buses.

Test: `NetworkOfAnySize.ForgetsASoundRootThatOneSnapshotLedTo`. A test of `WeakSpot` demanded that saving in a later snapshot, and now demands that history changes nothing.
