# A margin named the share at which a voltage reached 0.05 pu

Bug `nose-at-a-voltage-too-low-to-follow`. The project's audit of random networks, which models wrote, found it.

**How it showed.** 411024540 had a margin of 0.095 and 421015676 one of 0.687, and the oracle's curves end at 0.000 and 0.477. 330001363 had a `shortfall` where the oracle's curve ends with headroom.

**Cause.** No area steps below 0.05 pu, and lockstep took that end for a nose. But these voltages fall ever more slowly, and no turn was in sight. In the third, the search past
that end ran out of exchanges, and a root without headroom, off the curve, then gave the verdict.

**Fix.** Before a true nose at no voltage, *V* / 2*V'* of the share is left. If that is over 0.05, the outage is `undetermined`, unless a solution is found or the headroom has already ended. And once the curve has met
a nose with headroom to spare, a root off the curve shows no `shortfall`, since the nose may come first.

Refusing the nose inside lockstep was tried first. That lost a right `shortfall`, and would have changed base cases too.

**Cost.** No exchange on the curve. Such outages are `undetermined`.

**Tests.** `AVoltageThatFallsEverMoreSlowly.ShowsNoNose` and `ARootWithoutHeadroom.IsNoShortfallBeyondAnUndecidedNose`.
