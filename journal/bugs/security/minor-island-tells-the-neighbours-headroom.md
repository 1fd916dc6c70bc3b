# A minor island told the neighbours' headroom

`minor-island-tells-the-neighbours-headroom`. A model that tested 0.9.0 found it.

**How it showed.** A study cut off one bus with a huge load, which made the interconnection a minor island. Its deficit then gave
`unbalanced` while the neighbours could cover it, and an island's `shortfall` once they could not. Twelve studies found their 837 MW to 1 MW.

**Cause.** The asker masked a refused base case and checked solved islands. A minor island without a solution is neither.

**Fix.** [The neighbours' far limits are not in the equations](../../decisions/snapshots/a-span-in-place-of-a-censor.md), so no way of ending can depend on them.

**Test.** `tests/study/test_limits_beyond_the_span.py`, of whose random studies a fifth make such an island.
