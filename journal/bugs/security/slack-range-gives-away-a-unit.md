# The slack's range gave away a unit

Bug `slack-range-gives-away-a-unit`, found by a model tester who reviewed the design, its assumptions and privacy.

**How it showed.** From one number in an ordinary snapshot, a center worked out that a neighbour had a unit of 212 MW
that made 122.337 MW.

**Cause.** Each end of an area's range of slack is one unit's headroom over its PMAX. It crossed with all 53 bits, in
every equivalent and every answer on a path, and a continued fraction gives back two short decimals from their quotient.
The conductor's own range crossed too, in its moves. The audit looked for its marks, and not for what follows from them.

**What the solver needs.** Only the widest range of the island, and its end only if the slack gets there: beyond the
end all units move on regardless, and a solution is a `shortfall`.

| Option | Why not, or why |
|---|---|
| Single precision | It hides the two decimals, but still tells one unit's loading to seven digits in every snapshot |
| A coarse bound outside the end | No unit moves between the two, so the equations are singular there |
| A coarse bound inside, made closer in mid-solve | States that were traced before it carry the old bound, and a bend at that bound could pass for a nose |
| **A coarse bound inside, and a new start near it** | Every verdict comes from a solve whose equations were the true ones wherever it asked |

**Fix.** An area tells the power of two inside each end. A solve that is about to ask at over three quarters of the
widest one stops and begins again. It first asks for that end alone, to 28 bits, from just the areas that
told this power. That leaves under 1e-6 pu of the headroom of a unit of 10 GW, so an outage that needs all of the
headroom is still solved. An island within one area uses its exact range, since nothing crosses.

The first version kept the range from one start of a base case to the next, and four tests lost their upper roots: the
start from no load has other limits on its units. Only the wish for a close end is kept now.

**What remains.** On the way to a shortfall, and in small networks near a nose, the close end does cross. It decides the
verdict, and the bend in the area's flows shows it as well.

**Cost.** A solve that begins again loses its exchanges so far, at most once for each end. In two snapshots each of `stitched-62k` and `strained-62k` none
did, and exchanges and verdicts were those of 3433e12. In small random networks the longest outage of the budget test went
from under 200 exchanges to 281.

**Tests.** `SlackBounds.*` show that only powers of two cross with ample headroom, and that a base case and an outage
get all of the headroom and no more. The audit now marks each unit's headroom and its quotient by PMAX, and takes no end
but a power of two unless it was asked for. The planted bug `exact-slack-range` puts the old field back, and the audit
catches it.

`HardOutages.StayInTheirBudgetOfExchanges` holds only the last start to 200; see [tests that were changed](../../decisions/testing/tests-that-were-changed.md#from-3433e12-to-version-050).
