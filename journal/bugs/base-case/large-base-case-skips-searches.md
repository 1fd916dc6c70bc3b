# A large base case could be refused before all searches had run

Bug `large-base-case-skips-searches`, a lead from reading 0.9.0. It is cured **in part**, and has no case in which a solution is missed.

**Cause.** Where the curve from no load ended before a tenth of the load, the deadline could end the search before Newton's method had run from flat voltages. With opposed plants that method came only among the last resorts.

**Fix.** Hope is given up only after an attempt that neither the deadline nor a restart ends, until it first fails, in an island of any size. A refusal also waits for the [short steps](../../decisions/base-case/short-steps-round-the-turns.md).

**Cost.** Up to 20 exchanges in such a refusal, mostly beside other searches.

**What failed.** I first moved the end of hope behind the usual Newton attempts. Those wander to an end of the slack's range, so the whole search began again, and a hurried refusal took 64 exchanges where its test allows 31.

**Test.** `CancellationLevel.RefusesNoBaseCaseBeforeNewtonsMethodHasBeenTriedFromFlatVoltages` guards the rule. It passes without the fix too, since an early search begins such an attempt, though a restart could end that after two steps.

**What remains.** Among over 100 ties, pivoting still has a budget of bytes, and the deadline may end it. An area of over 100 buses prompts no search for a higher legal state.
