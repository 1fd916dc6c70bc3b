# The audit faulted a legal settled stage

`settled-stage-of-a-lost-busbar-is-wrong`, found by the audit in 2 of 200 named models: 946000128 and 946000170. After a phase shifter had moved, a node was 0.018 and 0.011 pu from the state that the audit worked out.

**Wrong guesses.** The phase shifter, and the fast path, since the faults went away with `--no-lanes`.

**Cause.** The audit's. Both networks have one regulating unit and converters of DC lines, and the limits allow several states. In the audit's state a converter held its setpoint, and in the published one it was at a limit.
Where states differ, the audit holds each unit at the limit shown, if its voltage is on the matching side. It left the converters free.

**Fix.** It holds converters by the same rule. Both published states then agree with its own within 2e-6 pu.

With `--no-lanes` the audit also said that scheme 22 stays idle. That was [another fault of its own](audit-faults-right-stages.md).

**Test.** `test_a_lost_busbar_settles_in_the_state_that_its_moves_give`.
