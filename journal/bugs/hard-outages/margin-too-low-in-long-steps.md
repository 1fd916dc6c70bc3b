# A margin was cut to fit a last state far before the nose

Bug `margin-too-low-in-long-steps`, found by a model tester of the solver's answers.

**How it showed.** In three networks of under 200 buses with no series capacitor, margins were 0.203 for 0.263, 0.673 for 0.789 and 0.734 for 0.885. The first was a regression.

**Cause.** A bracket's points count as on the curve by their doubt in the share and their mismatch in pu. Traced, they were up to 0.017 pu of voltage away from it, so a bracket could be wrong.
The search for a last state then failed again and again, and backed away each time. Its failure was the sign that the nose had not been located, but the margin was only cut
to 0.05 beyond that state, and published. In the first case the bracket was right, and the cut alone made it wrong, since [a stricter balance](../results/last-state-out-of-balance-at-the-ties.md) backs away further.

**Fix.** The last state is sought before the nose is judged. Unless it holds, and lies within 0.05 of the margin, the nose is doubtful and goes to lockstep.

| Collapses | Wrong | Exchanges |
|---|--:|--:|
| 290 in the testers' networks, at ten loads | 21 to 0 | 14,793 to 15,130 |
| 440 in 48 cuts and loads of public cases | 1 to 0 | 11,280 to 11,341 |

Also doubting every nose whose last point is over 0.003 pu from the curve cured no more, and was left out.

The largest networks cannot afford lockstep, so the search's own failures were cured too:

- It took a step to another share for a correction that had failed, if that crossed a limit and ended further from the curve. Now only a correction in place counts, and there are ten attempts, not six.
- From a point at the nose itself, every step back threw another area off its curve, and that point was published, past the nose. After two such failures it now comes from the start.
- The other two networks had [stale Jacobians on a feeder](margin-too-high-on-a-low-power-feeder.md).

With lockstep turned off, these take the testers' networks from 24 faults to none. The cut to 0.05 beyond the last state stays.
Left over, also with lockstep off: in 2 of 421 random collapses the bracket was nearly 0.08 wide, and the last state lay 0.085 before the nose.

**Cost.** About one collapse in a hundred more takes lockstep's exchanges.

**Test.** `tests/solver/test_margins.py` and `tests/solver/last_state_test.cpp`.
