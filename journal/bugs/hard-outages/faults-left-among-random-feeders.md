# Faults that are left among random feeders

The audit's new `--feeders` found these in seeds 1,000 to 6,999 and 20,000 to 21,999, among 152,000 solved states.

| Open bug | Cases | What is known |
|---|---|---|
| `feeder-lies-just-past-the-tolerance` | 2673 `generator-7`, 3851 `generator-10` | Both are on the general path. The second is exact in one area. Counting how far the X-nodes turn an area's angles, in `is_too_rough_for_a_result`, changed neither |
| `false-collapse-on-a-resistive-feeder` | 2677 `branch-3` and its twins, 4747 `branch-19` | Not traced |
| `oracle-disputes-a-feeders-high-root` | 20413 `branch-5`, 21653 `branch-7` | Both were `undetermined` before [the flat start](collapse-though-an-ordinary-state-exists.md). Leaving out the search from above changes nothing. The oracle fades shunts with the loads, and may meet a nose only on its own way. Which test is right was not settled |

Two more faults only dispute a label, at a share under 0.005 of the loss of the source: 3091 and 5524, `generator-1`.
The same outage collapses at hundreds of pu in 20701, 20774 and 21549, with a last state that is off the curve.

**Tests.** `test_a_resistive_feeder_is_exact_across_a_border`, `test_a_root_from_a_flat_start_is_upper_for_the_oracle_too` and `test_a_resistive_feeders_curve_is_followed_to_its_end`, which are expected to fail.
