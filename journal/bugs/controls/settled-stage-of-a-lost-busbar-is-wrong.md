# The settled stage of a lost busbar is wrong

Open bug `settled-stage-of-a-lost-busbar-is-wrong`, found by the audit in 2 of 200 named models from 946000000. In both it is `bus-row-21`, the busbar 10020, and the instant stage is right.

| Seed | Path | Rounds | The audit says |
|---|---|--:|---|
| 946000170 | Fast | 2 | One device has moved, and a node is 0.011 pu from the state that this gives |
| | `--no-lanes` | 0 | No fault |
| 946000128 | Fast, among all outages | 2 | One device has moved, and a node is 0.018 pu out |
| | Alone | 1 | No fault |
| | Alone, with `--no-lanes` | 0 | Scheme 22 stays idle at a reading of 0 |

**Cause.** Not found. The count of rounds is the same as one area and with one replica, so neither borders nor siblings cause it. In both, the device is a phase shifter that has taken two steps. With one outage alone, schemes that others list are armed too.
The audit may also be restating that state wrongly. No cure has been tried.

**Test.** `test_a_lost_busbar_settles_in_the_state_that_its_moves_give`, which is expected to fail.
