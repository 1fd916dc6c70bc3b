# The borders turn every shortfall undetermined

Bug `borders-turn-shortfalls-undetermined`. A model that tested 0.9.0 found it.

**How it showed.** `case6470rte` with 352 MW of headroom lost a unit of 1,300 MW. That was a `shortfall` in two cuts, and `undetermined` in a third.

**Cause.** Among many plants a shortfall is in doubt if the outage reaches opposed plants. Any other area counted as such if it had set its bit and its X-nodes had moved, and a border sets that bit falsely.

**Fix.** The owner [counts the island's opposed plants](../../decisions/base-case/opposed-plants-of-the-island.md) after the outage. Every area takes the negative reactances that the outage has not reached for reactors,
by the rule that the owner alone used to have. `is_tangled`, `reaches_opposed_plants` and the threshold on the X-nodes' moves are gone.

**Cost.** One exchange before the searches of an outage, in an island where some area hints.

**Test.** `test_the_loss_of_a_unit_far_above_the_headroom_is_a_shortfall_in_every_cut`.
