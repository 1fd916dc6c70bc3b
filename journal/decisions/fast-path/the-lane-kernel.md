# The lane kernel: one walk of the elimination tree

> Why one walk of the elimination tree, and not five loops?

**Superseded** by [The lanes as long loops](long-loops-for-the-lanes.md).

The walk has since been replaced by [long loops](long-loops-for-the-lanes.md), which also showed that the conclusion below,
about memory traffic, was wrong.

## The problem

The first working version spent 63% of its time in five loops over each area: forward solve, backward solve, voltage
update, residual and violation scan. My estimate had been 3.6 CPU-seconds for 3,000 outages of `stitched-62k`. It took
13 to 21, depending on what else the machine was doing.

Sixteen lanes of a 6,500-bus area are 3 MB of state and 2 MB of tables, against 2 MB of cache in a core. On this Xeon a
core reads 160 GB/s from that cache and 23 GB/s from beyond it.

## What was tried

All figures are thread CPU-seconds for the batches of one snapshot (`solve_study`). The machine was busy, so each
comparison ran its variants at the same moment, and only figures within a row can be compared.

| Change | Before | After | Kept |
|---|---|---|---|
| All five loops as one walk of the elimination tree, with the ancestors on a small stack | 17.4 | 14.3 | Yes |
| That walk in stages of 24 buses, to shorten the chains of dependent instructions | 14.3 | 14.8 | No |
| Flushing denormals | 13.7 | 13.5 | No |
| Huge pages for the heap | 13.7 | 11.7 | Yes |
| Software prefetch, in the staged and the plain walk | 10.2 | 10.8, 10.6 | No |
| A line as one series current, with its flows computed only when a bound says that it is near a limit | 10.5 | 9.7 | Yes |
| Four groups through the tables abreast, changing over every 1, 4, 16, 64 or 256 buses | 10.2 | 15.1, 13.8, 12.7, 12.4, 14.6 | No |
| The compiler's scheduling before register allocation; the same for AVX2 | 9.7; 11.2 | 9.9; 11.1 | No |

The separate loops are commit 92a125c. The groups abreast are `experiments/lanes/abreast.patch`, against 2cc55a0.

## Wrong guesses

- I expected a factor of three from the single walk, and got 1.2. It cut the bytes moved by about half, but the walk
  still takes about 100 ns a bus, where its arithmetic needs 30.
- A group of 4 lanes costs two thirds of a group of 16. From that I concluded that the cost is mostly per bus, in
  mispredicted branches and in reading the tables, and that sharing a walk among four groups would save a third. It lost
  by a fifth or more. With one group at a time, the next group reuses the memory that the last has just warmed.

So the limit is the traffic of the state, 384 bytes a bus, read and written in every sweep. It is worse with every core
busy: 10.2 CPU-seconds on 4 threads became 13.2 on 32, and on a 32-thread Zen 3, 10.9 on one thread became 19.0.

## What is left

Keep no voltages at all. The state can be the forward solve's result alone, 128 bytes a bus in single precision, if the
backward solve runs in double precision on the stack. I estimate a quarter off the walk, and have not built it.
