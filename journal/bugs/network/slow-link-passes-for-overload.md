# A link with 100 ms of delay passed for overload

A model found it while trying other seeds for [another cure](slowed-replicas-forgive-each-other-late.md).

**How it showed.** `SlowMinority.CostsLittleOnceItIsKnown/0`, `/4` and `/8` (100 ms more on a minority's links, among near centers) failed in 9 of 30 runs with other seeds, and in 14 after that cure.
In the traced run a snapshot took 385 ms longer than usual, where 300 are allowed. With the tests' own seed they passed.

**Cause.** The reply came after the patience of 80 ms, but before the tick that would have marked the replica silent. Only a silence was weighed as a sign of distance,
so the delay counted as overload and doubled the allowance. The margin of distance is that allowance, so for 2 s no slow replica was distant any more.

**Fix.** Every wait that is long enough to count as overload is first weighed as a sign of distance, as a silence is. If the next reply is in time, it counts as overload after all.
The three cases pass with 11 seeds of 11. With their own seed they also pass without the fix; `SlowReplica.DoesNotPassForOverload` is the traced run, which fails without it.

**Cost.** A replica whose one reply nearly used up the patience, and trailed its center by the margin, gets no work until its next reply is in time. That was not measured on real processes.

**What failed.** Learning no overload from replicas that have stepped aside left 10 of 33 runs failing.
