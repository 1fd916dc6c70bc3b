# Proving a deficit

> How can a base case end at once if an island's units cannot cover its load, without an area telling its totals?

**The problem.** A minor island of seven buses held the fourth snapshot of `faults-65k` up for 158 exchanges, or 7 s between distant centers. No search can show that there is no solution, so all ran to their ends.

**The proof.** Lines and shunts only take active power. So an area exports no more than its units' ends less its load. The combiner deals out bounds that add up to nothing, and each area answers with one bit.
The bounds come from the linear model of the start with every unit at its end. Half of the deficit is dealt out evenly, and half as the areas share the slack. It runs beside the searches, from when they first near the end of the headroom.

| Exchanges | `faults-65k` 4 | `strained-62k` 4, 5 |
|---|--:|--:|
| Before | 158 | 36, 24 |
| A prototype whose proof only chose which searches run | 31 | 16, 16 |
| The proof is the reason | 6 | 7, 7 |
| And the main island is surveyed beside the solves that go on | 5 | 5, 5 |

That is what the main island takes, or one more. The bytes of `faults-65k` fall from 3.8 to 1.7 MB.

**One reason everywhere.** Whether the proof succeeds depends on the cut, since each area's part must cover its losses. A study may not ask at all, since its user could search with the bit, and an area refuses the question there.
A network that gives way before its headroom ends was `diverged`, so with the proof alone the borders, and a study, would have given another reason. The cure needs no new field. At flat voltages no power flows,
so the linear model there is the balance without losses. If the schedules pass the headroom in that model and in the model's own start, the reason is `shortfall` with or without the proof.
A study sees that only within its neighbours' spans. Beyond them it is `unbalanced`, or [still `diverged`](../../bugs/studies/study-says-diverged-for-a-shortfall.md) before the first solution.

**Rejected.** The model's linear estimate alone as the reason: an absurd reactive load feigns losses in it. The flat model as the proof: taps and shifts make it inexact, and a proof ends the search.

**What changes for users.** A base case that both lacks power and collapses is a `shortfall`, and was `diverged`. A mistake of units stays `diverged`.

**What it does not cover.** A surplus, a deficit that only the losses make, and an area with a negative resistance or conductance. Those take the whole search, and so does a study.

**Tests.** `tests/solver/deficit_test.cpp`, `Traffic.HoldsNoMarkOfADeficit` and `Forged.ACloseBoundOnAnExport`.
