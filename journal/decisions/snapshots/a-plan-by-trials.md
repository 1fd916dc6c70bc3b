# A plan by trials

> How is a redispatch found that a real AC solve confirms, in a few round trips?

## The problem

A linear forecast for 851 MW gave 1,602 MVA against a true 1,635, so a plan must be solved and corrected. Each solve costs about 0.5 s at 40 ms, and the target was 3 s.

## The design

A linear program proposes, an ordinary study tries, and the next program is posed at that result. Only the asker's area is linearised again, so a trial
needs no new message, and passes the bound on the slack as any study does. The answer is always a trial that was solved.

The program starts with the balance and the relieved limit. A forward solve forecasts every other limit, and the twelve worst that are passed become rows, for one
transposed solve each. A flow is forecast as a complex number and cut along its direction, since the gradient of |S| does not see a flow that turns round.

| Library | Licence | Verdict |
|---|---|---|
| **Clp** | EPL 1.0 | Kept up, in Debian, and warm-starts as rows are added. It is linked as a shared library, and the bundle takes its notice as it does the others'. With LAPACK it adds 7 libraries and 14 MB. A start is no slower within the noise: 24 to 29 ms against 21 to 25 |
| GLPK | GPL 3 | The program could no longer be given out under Apache 2.0 |
| lp_solve | LGPL | Less well kept. Not tried |
| HiGHS | MIT | Not in Debian 12 |

## What each change gave

"Large" is 58 of the violations of `faults-65k`, with a twentieth of its list. "Random" is about 2,300 reliefs of `tests/solver/relief_test.cpp`, whose networks often move the slack by a tenth of PMAX and more.

| Change | Gain |
|---|---|
| First version | Large: 51 cured, and 16 plans with two to five trials. Random: 786 cured, 244 with two or more trials, and 18 tried in vain |
| All columns at once. Clp copies its matrix for each column that is added | 7% of the asker's CPU, about 75 ms of each program at 3,900 units |
| For a voltage, aim half the way further with cheap setpoints, and accept an overshoot that moves no MW. Margins of other limits grow with the way to go. These were measured together | Large: 51 cured, and 10 plans with two or three trials. One plan needed 549 MW in place of 302 |
| Know where the slack holds a unit at a limit, go back half the way after a trial that gains nothing, and let margins follow what is left of the way. Also measured together | Random: 798 cured, 146 with two or more trials, and 6 in vain |

**A wrong guess** was that trials would correct for the slack by themselves, since `pg` counts as an injection. A unit that the slack holds at PMAX after the outage looks
the best and does nothing, and one search raised it in all eight trials for no gain. That part of a unit's room is now a lever of its own, with no effect.

**Another** was that only the relieved stage matters. See [the bug](../../bugs/studies/plan-sets-off-a-scheme.md).

## Choices

- **A plan stops short rather than pass another limit,** and names the obstacles. Violations that stood before are not guarded, or most plans for a pocket would be blocked by its other buses. They are listed if they get worse.
- **A flow's plan moves only units.** With setpoints, a plan that cannot cure would take all of them to their ends for a fraction of an MVA. Not built.
- **Two units trade power while their factors differ by a thousandth.** That is "the most that it can do", and once was 1,788 MW for 8 MVA. A price of relief would be the operator's to set.

## Left

- A voltage in a deep pocket takes up to five trials, since the forecast does not see other plants reach their limits. A nonlinear solve of the own area against the others' tangents would
  see that with no round trip. It would cost about 0.2 s at 20,000 buses by estimate, against 0.8 s for a trial there. It was [built later](rehearsing-a-plan.md).
- A unit stops sharing the slack at a `pg` of 0. Where the slack is large, that jump can defeat the search: 3 of the random ones used all eight trials.
- Each trial solves the base case again from the last solution, not from the trial before. So its result is that of the same study asked for by hand.

## Speed

`bench.overload.reliefs --cores 2 --reliefs 16 --seed 2`, on `faults-65k` with a twentieth of its list, since the rig had three cores for 42 replicas. Times include the read.

| | Median | Slowest | Target | Met by |
|---|---|---|---|---|
| Factors | 0.68 s | 1.16 s | 1 s | 15 of 16 |
| A verified plan | 1.16 s | 5.87 s | 3 s | 15 of 16 |

Both misses are one voltage of 0.84 pu in the area of 20,000 buses. Its outage is a hard one, and its plan took five trials to end at 0.899 against 0.9.
The run before the last two changes had 0.69, 1.13, 1.18 and 5.55 s. The plan that had grown to 549 MW is back at 295.

With the whole list, no delay and 14 replicas on four busy cores, 16 violations of the two largest areas took 0.3 to 1.0 s for factors, but for one at 2.3 s, and 0.6 to 5.2 s for
a plan. Five plans took over 3 s, each with three trials or more. So the target holds for most flows, and not for deep voltage pockets in large areas.

Seven snapshots took 1.16 to 1.37 s alone, and 1.17 to 1.62 s beside three reliefs: 0.15 s more in the mean. So "no snapshot is slower" is not quite met. As for any study, nothing new starts during a
snapshot, but a computation that has begun runs to its end, and its messages are sent. That this is the cause was not shown.
