# With no replica fit to combine, one was read from past the end of the list

`no-replica-fit-to-combine`. The address sanitizer found it, in one of the 250 seeds of `RandomFaults.WhileACenterGrowsBreakNoPromise`.

**Cause.** `Work::first_fit` took it that a replica is always fit in its own eyes. But one that has waited too long for its own answer counts itself as silent. If it trusted
no other either, it sent its area's outline to whatever lay behind the list, which the real transport would have met with a failed check.

**Fix.** It then names itself. The few other places that use a search's result unchecked were listed, and none is in the protocol.

**Test.** That test under `make sanitize`, which reported the read without the fix and nothing with it. An ordinary build does not notice it, so CI has no test of this.
