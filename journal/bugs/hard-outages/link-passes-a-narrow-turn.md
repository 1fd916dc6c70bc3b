# Two links passed turns that were not narrow

Bug `link-passes-a-narrow-turn`, found by the audit with `--stiff-links`.

**How it showed.** Two outages were `connected` past turns "of up to" 0.0101 and 0.0100 pu, where 0.01 is stated.

**Wrong guesses.** We took them for turns at the edge of the resolution, and expected the [rounding](../fast-path/rounding-passes-the-plants-test.md) of the fast path.
But the oracle stops as soon as a turn is wider than the limit, so it prints little more than 0.01 for any. Traced to their ends, these are 0.047 and 0.020 pu wide. They have different causes, and neither is rounding.

| Network | Cause | Fix |
|---|---|---|
| 955000171, `generator-3` | Two plants of two areas have about -0.004 pu between them. At share 0.183 either may hold its voltage while the other is at QMAX. The two states differ by 6e-5 pu and by 0.019 pu of output, and lie on different pieces of the curve. The test of the limits refused the link seven times. Halved to under 1e-4 of the outage, it was excused as a handover between plants with no impedance | An area is not excused if a plant switches while its voltage moves by over 1e-5 pu and its output by over 1e-3 pu. With no impedance, only the output jumps. Such a link still passes if the limits allow one state |
| Feeder 340248, `branch-10` | A plant leaves QMAX at 0.425, on the far side of a nose. It then holds the voltage, so the turn is all in an angle. The first tangent led 0.094 rad away across the line, which ends 0.022 rad the other way. The test that no tangent leads away read only magnitudes | It reads the angles across lines too, at their usual weight. They may lead away by half the resolution, since a turn is twice as wide as its far side |

Both outages are still solved, and are no longer `connected`.

**What is left.** A leap within 1e-5 pu, or of under 1e-3 pu of output, is still excused: that is the band of the limit rules, and what rough states differ by. Magnitudes may still lead away by the whole resolution. No audit has shown a fault of either kind.

**Checks.** The audit ran before and after on 3,560 networks: 500 plain, 1,000 of narrow ranges, 60 padded, and 2,000 with stiff links, of which 500 were feeders. The two faults went, and none came.
One more outage of 95,000 lost its mark of `connected`, which the oracle accepts. On europe-13k and west-10k no verdict changed, and one snapshot's collapses took 71 exchanges for 70.

**Tests.** In `test_verdicts_of_hard_outages.py`, by those seeds.
