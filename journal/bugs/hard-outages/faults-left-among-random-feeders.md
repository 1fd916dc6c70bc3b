# Faults that are left among random feeders

The audit's new `--feeders` found these in seeds 1,000 to 6,999, among 114,000 solved states.

| Open bug | Cases | What is known |
|---|---|---|
| `feeder-lies-just-past-the-tolerance` | 2673 `generator-7`, 3851 `generator-10` | Both are on the general path. The second is exact in one area. Counting how far the X-nodes turn an area's angles, in `is_too_rough_for_a_result`, changed neither |
| `false-collapse-on-a-resistive-feeder` | 2677 `branch-3` and its twins, 4747 `branch-19` | Not traced |

Two more faults only dispute a label, at a share under 0.005 of the loss of the source: 3091 and 5524, `generator-1`.

**Tests.** `test_a_resistive_feeder_is_exact_across_a_border` and `test_a_resistive_feeders_curve_is_followed_to_its_end`, which are expected to fail.
