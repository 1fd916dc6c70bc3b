# A coupler of no impedance widened the tolerance of a feeder

`coupler-widens-a-feeders-tolerance`. A model found it while it followed leads from the simulator, on random networks at a thousandth of their power beside a base of 100 MVA.

**How it showed.** On real processes, an outage in a feeder of 6 kW read back 2.9e-4 pu out, if its area also had a coupler of no impedance. 0.4.0 gives the same.
In 400 such random networks, six outages read back with their reference bus turned.

**Cause.** Such a link leaves rounding of up to 2e-7 pu in its buses' powers, and the whole area is allowed that. A read stopped as soon as it was within it. Behind 3,000 pu, that is 6e-4 pu of voltage.
The general path also bounds its last step, and was exact.

**Fix.** Where the residual that is left could move a voltage by 5e-6 pu, a read takes one more Newton step. It keeps that only if it is still in balance, so no read can fail by it.
A tolerance for each bus would cure this too, but a solve that could not meet it would be lost.

**Cost.** One factorisation in such a read. Stored outages of such areas now read back more exactly.

**Test.** `HighImpedance.AFeederIsAsExactBesideACouplerOfNoImpedance`, which failed without the fix.

## The leads themselves

| Lead | What it was |
|---|---|
| Eleven base cases of 300 lay 1e-5 to 9e-5 pu from the oracle | In ten the oracle was out, for it has the same allowance. With two more Newton steps it agreed, and so it did in 4,500 more |
| 96000198, with no tie, is 1.5e-5 pu out | Left. It is that far only at one and a half times its load, with its capacitors turned into reactors |
| With 1,600 idle buses on one bus, six base cases of 200 are up to 1.2e-4 pu out | Left. Where a link ends at such a bus, the sum of its flows was seen to carry rounding of 2e-6 pu. That is the likely cause |
| 96000179 is refused | Not seen again in 120 variants of its load, power, size and capacitors |
| Four outages of 22,000 are a `shortfall` that the oracle solves | The three that were tried are one at full power too, where the oracle agrees. It forgives a lack of 100 W |
