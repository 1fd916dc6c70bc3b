# Most collapses of a large network were searched for a root beyond

`every-collapse-seeks-a-root-beyond`. Timing the fixes against the release found it; no tester did.

**How it showed.** At `c2781f8`, all six snapshots of `continent-250k` were refused as `late`, and `strained-62k` took 4.2 s in place of 1.7.

**Cause.** [A fix](../base-case/near-nose-feeder-hides-a-lower-root.md) made slighter falls count as signs of the lower branch, to be cleared under less load. The same
function also says whether an outage's curve may have started off the upper branch, and there nothing clears a sign. Most large areas show a slight one
somewhere, so their collapses each got some 48 more exchanges.

**Fix.** That question has its earlier measure again: a bus that falls far, or a line past its nose.

**Test.** `ALargeNetworkNearItsNose.SeeksNoRootBeyondItsOrdinaryCollapses`. Its 37 collapses take 1,912 exchanges without the fix, and under 200 with it.
