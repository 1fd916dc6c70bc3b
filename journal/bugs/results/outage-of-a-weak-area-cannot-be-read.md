# A solved outage of a weak area with no tie cannot be read

`outage-of-a-weak-area-cannot-be-read`. A model that was fixing margins met it, in random networks scaled to a thousandth of their power on a base of 100 MVA. It has been shown in one process only.

**How it showed.** Ten solved outages of one network, and 14 in 200 networks, failed on a read with "could not be rebuilt from what was saved".

**Cause.** A read solves the outage again from the base case. In an area that is the whole island, its steps wandered between 1e-6 and 5e-5 pu and never settled. I did not find where that noise
comes from. The general path tries every read of such an area before it stores the result, and stores the voltages if the read fails. The fast path did so only up to 100 buses.

**Tried first.** Taking a step of under 2e-5 pu as settled left one of the ten.

**Fix.** The fast path now tries the read for every area with no live tie of up to 1,500 buses. None of the 200 networks then has such an outage.

**Cost.** One more solve for each outage of such an area. An area with a tie pays nothing.

**Since.** Seven of those base cases were 2e-5 to 9e-5 pu from the oracle's. `BaseCasesOfKilowatts` now holds 200 such networks to 1e-5 pu, and all pass.

**Test.** `HighImpedance.EverySolvedOutageOfAnAreaWithNoTieReadsBack`, which failed on the fast path without the fix.
