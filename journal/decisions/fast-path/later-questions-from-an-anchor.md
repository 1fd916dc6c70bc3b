# Later questions from an anchor

> How does an area answer nearly the same question again, without a sweep?

## The problem

Later questions were 56% of the other areas' sweeps on `faults-65k`, 59% on `continent-250k` and 63% on `stitched-62k`. Each began again from the base solution.

## The options

| Option | Cost of two questions, in ns for a bus of a group; estimated | |
|---|--:|---|
| Two solves | 210 | |
| The first as an estimate, if a second is sure | 160 | Needs a new field, and a guess |
| Keep the voltages, and sweep once | 150 | 20 MB for one question to a large area |
| One linear step in the lanes, and a bound | 127 | Chosen |
| The same by dense products | 110 | Needs a form for each switched plant, and is slower than the lanes where ties are many |

The step gives every bus's change, so near limits are judged at their new values, and violations may stand. An anchor is 3 to 4 kB.
[The manual](../../../docs/internals/linear-bound.md#later-questions) has the bound.

| Later questions that are proved, by buses | |
|---|--:|
| `stitched-62k`, with one form for mismatches and tie flows | 67% |
| With the largest term for the mismatches, and the sum for the tie flows | 71% |
| All its outages | 86% |
| A fifth of `faults-65k` | 86% |
| A synthetic study, without and with all devices | 80%, 79% |

A step and its proof cost about a third of a solve. On `stitched-62k` that gains only about 5% of the fast path, judging by profiles of runs on one core. The questions that are proved
were the cheapest, and those that are left fill their lanes less. [The other entry](one-sweep-in-single-precision.md#all-of-this-work-together) has the totals.

## Wrong guesses

I expected the tighter bound to prove nearly all. Most that fail have truly moved: their first gap was 1e-2 pu or more.

The test found two evaluations, among over 14,000, whose own tie flows were up to 2.9 times the pending flow's tolerance from the exact solution, which was 4e-6 pu. Both had a switched plant, and the
pending flow comes from the base factors. The proof added nothing to that.

## A whole area past its limits

With ratings given in per unit, every outage has thousands of violations, and each anchor kept them all. Three replicas of a center with 9,300 buses then peaked at
2,065, 2,163 and 1,873 MB, where they had taken 545, 1,237 and 592, and the snapshot took twice as long. The first guesses, the shared seal and the siblings' watch, were wrong.
A case with over 512 now gets no anchor, which gave 1,178, 720 and 1,599 MB in one run.
