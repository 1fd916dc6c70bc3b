# Units without a reactive range lost their setpoints

`zero-reactive-limits-switch-voltage-control-off`.

**How it showed.** All machines of ENTSO-E's RealGrid have limits of 0 and 0. It ended `diverged`, also with
`--no-q-limits`, since four readers each switched such a unit's control off before the federation's setting was known.

**The cure.** `reactive_ranges.py` decides once, for CGMES, IIDM, RAW and UCTE-DEF. The zeros are no limits at a swing
bus, at an external grid, or where all units have them. Any other such unit regulates, with both limits at its stated
output. So it makes what it made before, and holds its setpoint once limits are off.

**Weighed, and not built.** Keeping the file's limits, as for MATPOWER, would move each unit from its stated output to
0. Letting all regulate would let a solar plant that comes first give its setpoint to the whole plant, or get a center
refused for watching another area. Such a unit therefore still does not regulate.

**Measured.** RealGrid is published with limits on. Its median bus is 8e-6 pu from the file's, but 1% of its 6,051 buses
are 0.02 to 0.032 pu off, which is untraced. The base cases of Texas 2000, with 26 such units, and Illinois 200 have the
same voltages as before, and as many violations in 200 outages. No public CGMES, IIDM or UCTE sample but RealGrid changed.

**Test.** `tests/importer/test_reactive_ranges.py`.
