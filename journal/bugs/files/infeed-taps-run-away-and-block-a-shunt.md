# Infeed taps ran away, and kept a shunt from moving

`infeed-taps-run-away-and-block-a-shunt`. A model that tested the cure of `area-import-drops-the-taps-of-its-infeeds` found it.

**How it showed.** In a center with a plant of its own, the taps of a non-member's two infeeds took 15 steps each and moved nothing. That used up the 30 rounds,
so the center's capacitor never stepped, and the settled stage had a false violation: 0.973 pu, where 0.9.0 gave 1.005.

**Cause.** The importer had begun to keep such taps. Outside a pocket a boundary is a fixed flow, so the ratio moves only the voltage of its hidden bus. The cure's test had only a pocket.

**Fix.** A tap is `held` if its branch ends in a hidden bus that has no other line and no unit that can run, unless it watches that bus. This also covers
the center's own tap on such a boundary. The importer could not decide it: whether an island is a pocket depends on the snapshot and on the other members.

**Cost.** None.

**Test.** `test_the_taps_of_infeeds_with_fixed_flows_leave_the_voltage_to_a_shunt`.
