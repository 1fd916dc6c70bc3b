# Drafts in single precision

> How near are the lanes to their roofline, and why did cheaper evaluations gain only a tenth?

**Superseded** by [One sweep in single precision](one-sweep-in-single-precision.md).

## The problem

The lanes are most of a snapshot's CPU time, and the aim was to halve their sweeps. That was missed by far.

For a drifting snapshot of `stitched-62k`, in millions of buses visited by a group of 16, with a narrow group as half:

| | Evaluations | Of them, the last of a group | ms in the lanes |
|---|--:|--:|--:|
| Other areas | 26.6 | 12.3 | 1,740 |
| Owners, first solve | 5.5 | 1.2 | 620 |
| Owners, later solves | 1.9 | 0.8 | 240 |

So the owners' own sweeps are a third of the lanes, and 58% of all evaluations only steer.

## The roofline

On a busy Zen 5 at 3.07 GHz, one thread took 0.07 ns for an instruction, 0.21 for a 512-bit multiply-add, 0.2 for a vector
load or a broadcast and 0.42 for a store. A cache line took 0.5 ns from the second level, 0.9 from the third and 4 from memory.

| For one bus of a group | Instructions, about | Limit | Floor, ns | Measured, ns |
|---|--:|---|--:|--:|
| Exact evaluation | 290 | Instructions | 20 | 37 to 50 |
| Draft | 140 | Instructions | 10 | 17 to 23 |
| Forward solve | 60 | Loads and stores | 7 | 9 to 11 |
| Backward solve | 60 | Loads | 5 | 6 to 9 |
| The trunk once more, and the plants' outputs | | Loads | 4 | 4 to 8 |

Areas of 1,354 and of 6,500 buses cost the same for each bus, and those of 10,000 a quarter more. Every loop is within about a
factor of two of its floor, and none is a third of the whole. Halving the lanes therefore takes fewer sweeps, not faster ones.

## What was kept

A *draft* holds each voltage as a share of its base value, and sums only the changes of the flows; `sweep_tables.hpp` has the
formula. It sees the rounding of its own voltages as a residual, which the earlier
[second-order pass](long-loops-for-the-lanes.md) did not, so the exact evaluation after it still passes. A group drafts
until all its lanes are near, and only an exact evaluation ends a case. Exact voltages are a draft and a rest, two floats.

Both programs shared one core of a very busy machine, and the figures are samples of `perf` over two snapshots.

| New over old | Evaluations | All kernels of the lanes |
|---|--:|--:|
| `stitched-62k`, two runs | 0.87, 0.89 | 0.90, 0.92 |
| The same with AVX2 alone, on the Zen 5 | 0.79 | 0.88 |
| The first 5,000 of all its outages, one cold snapshot | 0.94 | 0.95 |
| `strained-62k` | 0.85 | 0.89 |
| `west-10k` | 0.98 | 1.01 |
| `europe-13k` | 1.01 | 1.03 |

| Change | Gain by itself, on `stitched-62k` |
|---|---|
| Drafts: 19 million drafts and 17 million exact evaluations in place of 34 million | 12 to 16% of the evaluations |
| Prefetching the next stage, writing each side over its step, and the rest as a float | About 5% of an exact evaluation |
| A held area's solves leave out the X-nodes where nobody reads them; each bus has its own gain in the bound on the ties | 4 to 6% of the solves |
| No draft for a case that [the bound](../../../docs/internals/linear-bound.md) finds slight | 8% of a long list's evaluations. There, 45% of the other areas' groups pass at once |

## Wrong guesses

- **A draft at a third of the cost.** It takes half. Differences of voltages cost six operations for a neighbour against
  eight in double precision, and the indices and branches stay. With its step, an iteration costs 55 ns against 75.
- **Memory.** Again: fewer bytes and prefetching gained a twentieth.
- **Runs of 1,024 pivots.** One short trial took a quarter off the forward solve, and two longer ones nothing off the sum.
  Stages of 160 and 400 buses gained nothing either.
- **The floor of a draft.** An owner's voltages turn by tenths of a radian, so with 3e4 pu of admittance its drafts stall at
  3e-4 pu. Groups then drafted a dozen times for nothing, and Anderson's method mixed the rounding into the exact steps. The
  drafts now end at that floor, and such short steps are not mixed.
- **Taking an open line out in single precision.** Beside a stiff link, the parallel line's admittance was lost.

## Not built

| Idea | Estimate |
|---|---|
| The last evaluation as a draft too | 6%, and a bound on its rounding in every result. Weak cases need 1e-7 pu |
| Ending on a draft where a second exchange is sure, which is two outages in three | 7% of the batches at the other areas, 3% at the owners. A question needs a new field |
| In later steps, solving the trunk first only toward the switched plants | 4 to 6% of the lanes |
| A window round the outage | Its responses alone, 60 at 7 µs, cost twice the owner's whole first solve |
| Leaner dense factors for few switched plants | 3% of `west-10k`, where three quarters of 226,000 have under 8 rows |

With many ties, as in `europe-13k`, the kernels are a fifth of the batches, and the boundary's dense products are more.
