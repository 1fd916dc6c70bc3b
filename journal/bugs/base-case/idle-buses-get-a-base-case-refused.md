# Idle buses got a base case refused

Bug `idle-buses-get-a-base-case-refused`, found by the project's audit. Random networks 742001801, 743000171 and 743000366, each with 8,000 idle buses, were refused though the oracle solves them.

**Cause.** Newton's steps shrank to 1e-9 pu, but the bus with all those lines never counted as balanced. Its sum of admittances times whole voltages was rounded by more than the tolerance.

**Fix.** [Currents come from differences of voltage](many-breakers-at-a-busbar-get-a-snapshot-refused.md).

**Test.** `test_a_base_case_is_solved_with_idle_buses_as_without`.
