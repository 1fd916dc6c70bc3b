# A collapse is called a shortfall

`collapse-is-called-a-shortfall`, found by run 7 of the project's audit, in small network 917006112, `branch-19`.

**How it shows.** The outage is a `shortfall`. The oracle's curve turns at 0.144 with headroom to spare. Both agree that the curve leads to no solution.

**Cause.** The oracle asked too much. At the turn the units have taken 201.05 of their 201.38 MW, at 1,510 MW for the whole outage. So the headroom would end 0.0002 later. Either reason is right if the two lie within 0.01, but the oracle allowed only 0.01 MW.

**Fix.** The oracle applies that 0.01 on both sides. It carries the slack on at its mean pace so far, since the pace at a nose has no bound.
Where the curve comes forward again after a short turn, the headroom's true end counts too: in the kept 9434, padded, `busbar-2` turns at 0.502 and runs out at 0.505.
The other side became stricter: a `collapse` used to pass if the headroom had ended up to 0.05 before its margin, and now fails if it ended over 0.01 before the exact turn.

**Tests.** `test_either_reason_is_right_if_the_headroom_ends_beside_the_turn`. `Audit.TellsACollapseFromAShortfallByWhichComesFirst` shows that 0.0125 after the turn and 0.015 before it are faults.
