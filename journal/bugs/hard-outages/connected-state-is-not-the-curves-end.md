# A connected state is not the curve's end

`connected-state-is-not-the-curves-end`, found by run 7 of the project's audit. It is open, and both cases are older than the cures of run 6.

**How it shows.** In small network 917015891, `busbar-19` is `connected`, but the oracle's curve has a turn of 0.0105 pu at a share of 0.610. In feeder 171461,
`tower-1` is `connected` and lies 1.2e-4 pu from the curve's end.

**Cause.** Not traced, and the two may differ. They were found after the last fixes, and no cure was tried.

**Test.** `test_a_connected_state_lies_at_the_end_of_a_curve_with_no_turn`, which is expected to fail.
