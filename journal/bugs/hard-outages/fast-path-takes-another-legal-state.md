# The fast path takes another legal state

Bug `fast-path-takes-another-legal-state`, found by the closing audit in 914002354, `branch-2`. Version 0.7.0 has it too.

**How it shows.** The state is `connected`, and 9.4e-4 pu from the curve's end. On the curve the plant at bus 1 is at QMIN, and that at bus 10, in another area, holds its voltage. The fast path has them the other way round.
The general path is right, so the fast path's test of the limits should have handed it on.

**Cause.** The two plants work against each other across a series capacitor beside the tie. The neighbour proved its response by the linear bound, and so told of no plant near a switch. The test then saw only one of the two.

**Fix.** An area with few plants hands on an outage that switches a plant near both a series capacitor and a tie.

**Limits.** Areas of over 32 plants, and a capacitor in the area that proves its response, are not covered. No network has shown either. Narrowing the linear bound would cover them, and cost most small members their proofs.
Both were [covered later](../../decisions/fast-path/guards-at-any-size.md).

**Test.** `test_the_fast_path_ends_with_the_plants_at_the_limits_of_the_curve`.
