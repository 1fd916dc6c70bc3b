# A connected state is not the curve's end

`connected-state-is-not-the-curves-end`, found by run 7 of the project's audit. Three seeds had three causes.

**A turn where the slack passes to other units.** In 917015891, `busbar-19` was `connected` past a turn of 0.0105 pu at 0.610. No plant switches there, but the slack leaps from 0.11 to 0.30 within one link, where its tangents lead 0.06 and 0.09.
The remainder *r* has no part for the units' limits, so the link missed by only 0.003 pu. A link now fails if the slack goes further than one of its tangents leads, and the voltages 0.01 pu further. Every area tests that.

| Option | Result |
|---|---|
| Allow a miss of 0.002 pu for 0.01 | It cures this seed, only because shorter legs happen to meet the turn. Hard outages of `strained-62k` cost 15% more |
| At most four times the shorter tangent | Still wrong: the halves pass |
| The units' limits in *r* | Not built. At a sharp bend the miss would exceed half the distance however short the link is |
| The voltages alone, 0.01 pu past the shorter tangent | Right, and six more exchanges in `strained-62k`. But it also refused a sound link in which a plant switches |
| **That, and the slack too** | Kept |

**Another curve close to the base case.** In 924001496 with narrow ranges, the curve of `generator-3` turns at 0.990. Linking by halving then dropped the whole chain as too rough, and began anew. At a share of 6e-5 a second curve passes within 2e-6 pu of the first,
and states so near skip the test of the limits. Halving must now pass through an exact state just before the end of what it has dropped.

I first let only stiff plants skip that test. That cured this seed, but lost the unbroken curve of 713012440, whose two plants switch as near together. Their distances do not tell the two apart, so a link alone still cannot.

**Feeders that the outage leaves weak.** In feeder 171461, `tower-1` lay 1.2e-4 pu from the curve's end. Its impedance is just under what counts as high, and the outage takes it to 0.78 pu. That sag makes a case weak, but only once it has been solved,
and an area with no tie is not asked again. In any area, a case of over four iterations now goes on until its step is under 5e-5 pu. The batches of `stitched-62k` and `strained-62k` cost the same, within the noise of 4%.

**Test.** `test_a_connected_state_lies_at_the_end_of_a_curve_with_no_turn`.
