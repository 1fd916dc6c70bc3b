# Lockstep at doubtful noses fills the cycle

`lockstep-at-noses-fills-the-cycle`. A model tester of the solver's fixes found it. It is cured at 100 ms, and open between more distant centers.

**How it shows.** `case6470rte` in two areas with 55 ties, at 1.09 times its load, has 37 collapses among 1,530 outages. The tester measured this on four cores of a busy machine:

| Program | Round trip | Published after | `collapse` | `undetermined` |
|---|--:|--:|--:|--:|
| b96e486 | 0 | 20 s | 37 | 0 |
| b96e486 | 40 ms | 23 s | 37 | 0 |
| b96e486 | 100 ms | 28 s | 21 | 16 |
| 52d0b08 | 100 ms | 3 to 5 s | 37 | 0 |
| 3433e12 | 100 ms | 4 s | 37 | 0 |

`case2383wp` at 1.175 times its load, in three areas 100 ms apart, left 35 and 41 outages `undetermined` in two runs. 52d0b08 leaves none, and solves 7 and 11 of those.

`case300` in three areas, 100 ms apart, left 21 of 230 `undetermined`. 3433e12 publishes it in 3 s, since it neither confirms a nose nor looks beyond one there.

**A wrong guess.** The first reading blamed lockstep for all of it. Counting each stage's exchanges showed that only two of the 37 collapses go to lockstep. The rest were
[searched for a root beyond](every-collapse-seeks-a-root-beyond.md), and with that mended the table's case takes 7.5 s at 100 ms. The other two cases remained.

**Causes.**

- Stages that need nothing of each other ran in a row. A collapse of `case300` took 20 to 60 exchanges to its nose, up to 32 round it, up to 32 for other limit states, and 35 to 50 for a sound root.
- Each hard outage that left a batch got a group of its own, up to eight, which are all that a replica runs. Those that left one exchange later waited for a whole chain.
  An area of over 100 buses also had only three under way in a group.

**Fix.** The way round a nose and the search of limit states run side by side. The searches for a sound root run beside lockstep, and their results are kept for when they are due.
A search's extent counts only its own questions, so it reaches as far as before. A modest area fills a group with eight before it forms another, and has twelve under way in each, [unless there are many ties](side-searches-spend-the-snapshots-budget.md).
Time chooses nothing, and 2,500 random networks gave the same results as before.

| At 100 ms, on a busy machine | Longest chain | Published after | `undetermined` |
|---|--:|--:|--:|
| `case300` | 176 to 102 | 25 to 15 s | 4 to 21, to 0 |
| The same at 1.03 times its load | | 26 to 25 s | 20 to 0 |
| `case2383wp` | 117 to 84 | 17 to 12 s | 0 |

| Considered | Why not |
|---|---|
| Keeping the nose of long steps when haste ends lockstep | Time would choose the margin |
| Keeping a collapse when haste ends the search beyond it | Time would choose between a collapse and a root |
| More groups at a replica | That bound also limits the memory of the largest areas |

**Cost.** More outages are under way at once: the replica with most collapses of `case300` took 780 MB for 390. An answering area keeps four times the bytes of points and factors,
56 MB for 14, since it dropped factors that those outages still needed. A search that turns out not to be needed has cost its bytes.

**What remains.** A confirmed collapse still takes many times the release's exchanges. At 200 ms and more, or where dozens of them pass the bound on a snapshot's bytes,
as in `case1888rte` within 1% of its nose, some are `undetermined`. `case300` in two areas has 54 collapses. One run of each, on a busy machine:

| Round trip | 3433e12 | 2274f0d |
|--:|---|---|
| 200 ms | All 54 in 5 s | 2 `undetermined`, after 24 s |
| 400 ms | All 54 in 11 s | 22 `undetermined`, after 30 s |

**A later attempt, not kept.** By 0.8.0 the case at 400 ms left 10 `undetermined`, and its longest collapses took 72, 56, 55, 52, 50 and 50 exchanges. Searches stop two endings before the deadline, after 47 round trips in all.
The three searches that need only the outage's start were run beside its curve, as [a base case's are](../snapshots/heavy-readings-end-as-late.md), and all were allowed to go on until one ending before the deadline.
The chains fell to 64, 56, 52, 42, 41 and 40, and in one run 2 were `undetermined`.

- The longest is serial: 31 exchanges to its nose, and 32 to seek a way past that. With the base case's 6 and an ending's 7 it exceeds the cycle's 75, even if it never waits.
- The hard outages that have a solution sent 1.5 MB for 0.45, and took over twice the work. That counts toward the bound on a snapshot's work.
- The later stop leaves no turn to outages that wait behind long searches.

**Tests.** `tests/solver/collapse_effort_test.cpp` counts exchanges. It replaces a test that raced the clock.
`tests/round/test_distant_searches.py` has the case at 400 ms, and is expected to fail.
