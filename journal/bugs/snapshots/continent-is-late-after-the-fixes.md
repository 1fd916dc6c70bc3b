# The fixes made `continent-250k` miss its deadline

`continent-is-late-after-the-fixes`. Timing the fixes against the release found it; no tester did.

**How it showed.** On 32 idle cores, `3433e12` published each snapshot in 14 to 21 s with about 500 CPU-seconds.
`6a32d80` took 900, and refused six of nine snapshots as `late`.

**Cause.** Two fixes. The rule for accepting a root sends 18 outages of that study, each of which leaves a pocket with
large capacitors on a weak line, through some 35 exchanges in lockstep to show that the root has no twin: 10 CPU-seconds
each, since all 40 areas solve in each. And the narrower tolerance behind a high impedance measured each step with a
scalar, strided loop, which took a tenth of all the work.

**Fix.** In a large network the owner makes the same search alone, against the equivalents that it has, where the buses
that fall are all its own, no plant among them can switch and no X-node moves by 0.02 pu. Any other result leaves the
search in lockstep as it was. The 50 solved hard outages went from 705 exchanges and 170 CPU-seconds to 183 and 31. The
steps are measured by the loop that `corrected_errors` already had.

Three outages of its first snapshot that the release solved in one or two exchanges stay `undetermined`: their roots
fall steeply, so they are on the lower branch.

**Test.** `APocketInALargeNetwork.IsShownToHaveNoTwinWithoutAnExchange`. The timings are in [what the fixes
cost](../../decisions/testing/what-the-fixes-cost.md).
