# A feeder left on a neighbour's cable was solved 0.005 pu from exact

`reserve-tie-escapes-the-narrow-tolerance`. A model tester of the solver's fixes found it.

**How it showed.** A board of 11 kW lost its transformer and hung on a cable of 1,050 pu from the neighbour. It was
`solved` at 0.901 pu where 0.897 is exact, and its violation was missed.

**Cause.** Flows cross rounded to 1e-5 pu over the X-node's weight, and that weight comes from the base case, where the
transformer still held the board. The neighbour's whole correction was under one quantum, so the first exchange showed
no gap.

**Fix.** The low-rank correction already has the responses at the lost lines' ends. From them `added_impedance_pu` gives
how much weaker the outage leaves those buses, which bounds the same at every X-node. Over 2 pu, the outage takes the
general path, whose test is on Newton's step and whose flows are fine. That bound proved
[too wide](meshed-feeders-all-take-the-general-path.md), and is now taken at the X-nodes.

I first thought of testing the tie's own impedance, which misses a cable behind a short tie, and of the area's
`is_high`, which holds in nearly every real area.

**Test.** `tests/solver/regressions/reserve-cable-as-a-tie`, `reserve-cable-behind-a-tie`, with the cable as the tie and behind a short
tie.
