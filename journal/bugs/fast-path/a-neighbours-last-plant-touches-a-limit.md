# A neighbour's last plant touches a limit on the way

**How it showed.** In narrow-range network 963000513 the fast path called `generator-1` connected, though its curve turns at 0.181, by just over 0.01 pu.

**Cause.** The lost unit stood at a limit, so the only plant that held a voltage was the neighbour's. That area sees only where the outage ends, and its plant is within its range there.
The voltages rise from its setpoint at the turn, so I infer that it touches QMIN on the way, until the losses of 85 MW of new flows bring it back. The owner's first step would show that of one of its own plants.

**Fix.** An owner that loses a unit and has no plant that holds a voltage may rely on its neighbours in two cases. Either four firm areas hold the voltage, or the losses of the new flows
bend the plants' outputs by less than their sure room. That is 0.002 pu for each neighbour that says that it holds a voltage, so one neighbour allows 18 MVA. My first version took the room of only one, and lost
`AMemberThatLosesItsOnlyPlant`.

**Wrong guess.** I first narrowed only the rule for an owner that *loses* its last holding plant. This one never had one, so no guard looked at it.

**The same with a lost load.** With `--stiff-links`, narrow-range network 963202634 showed it for `branch-5`, which darkens 72 MW. To apply the owner's rule to lost loads handed on sound outages, since the owner knows
nothing of the true room. So now the neighbour also weighs that bend against its own plants' room above QMIN, for any change of its net exchange.

**The ties may show only a part.** In 1005020776, `generator-2` loses 22 MW, of which the owner's other unit makes up half. The ties' 11 MW stayed within the room, but the whole 22 MW cross the
owner's own lines, and the neighbour's plant reached QMIN at 0.375. Version 0.8.0 handed that outage on. The owner now takes the larger of its ties' bend and that of the lost power.
`members-120` has the same 60 hard outages as before.

**Not covered.** The same could happen when such an owner loses a line and no bus.
For a few minutes the rule also took lines that bring an owner's last plant to a limit. Then `branch-20` of network 926002389 went to the general path, which wrongly leaves it not connected (`unbroken-curve-is-not-connected`).

**Test.** `FastPath.HandsOnTheLossOfALargeLastPlantUnlessSeveralAreasHoldTheVoltage`.
