# An update of a Jacobian gave the determinant the wrong sign

Bug `margin-out-without-a-series-capacitor`, found by a model tester of the solver's answers.

## How it showed

On seven buses with plain lines, made modest or large by idle ones, a margin was 0.77 or 0.91 as the load moved by 0.1%. The true one is 0.905.

## The cause

At 0.78 a plant in another area reaches QMAX. That changes one direction of its area's Jacobian by tens of pu. The low-rank update spans the
directions in which the boundary's step changes, and those do not hold the changed row. Near a nose the rest of the network is too weak to hide what is missed,
so the sign of the determinant was a matter of chance, and a point on the curve passed for one beyond a nose.

The tester guessed that the bracket's two points lay far apart. They were 0.004 pu apart. I guessed that the probe aimed too far, and tried one that stops
just past the bracket, at noses four times as steep. That cured neither this nor any steep switchback, since the probe gets the same updates.

## The fix

If a diagonal entry has changed by over 2 pu, its row is one of the update's directions. A modest network with a series capacitor also
[confirms every nose](wrong-verdicts-on-random-networks.md) with whole Jacobians.

## Cost

One more direction in such an update. The hard outages of the shared studies take as many exchanges as before, within a tenth.

## Test

`NetworkOfAnySize.FindsANoseThatLiesWellPastALimit`.
