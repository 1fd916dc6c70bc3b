# Outages ignored a DC setpoint that only the snapshot gave

Probe `converter-starts-to-hold-voltage`, found by a model tester who worked from public bug reports.

**How it showed.** A DC terminal had no voltage setpoint in the model, and got one from a snapshot. The base case held
it. Outages were `solved` with that bus at 0.959 pu for 1.000, or could not be read.

**Cause.** The lanes' order of buses is made once for a model. It marks the *stations*, the only buses at which the
kernels look for a regulating plant, and counted a DC terminal only if the model gave it a setpoint.

**Fix.** Every DC terminal is a station, as every generator is whether it runs or not. `Tables` now checks that a
regulating bus lies in the part of the order that is solved for the plants. The cost is a few more buses in that part.

**Elsewhere.** Every use of the model's own grid in the solver was read against the 22 fields of a snapshot. The others
take only IDs, ends, counts and the reference angle from it, which no snapshot changes. The plan of batches reads the
model's breakers, but only to sort outages by their likely reach.

**Test.** `StaleModel.NoValueThatASnapshotReplacesShowsInAResult` spoils all of those fields but a DC line's flow
throughout a model, gives the true values in a snapshot, and audits every
outage of 20 random networks. 8 of them fail without the fix. A first test, on three buses, passed without it and was
dropped.
