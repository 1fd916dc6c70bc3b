# Storing the states after outages

> How is a long list's detail halved without losing a bit?

**Problem.** A snapshot of `faults-65k` left 298 MB at its 42 replicas, 273 of them the detail. One replica of each center held 112 MB
of it before zstd, and 91 after:

| Part | MB |
|---|--:|
| X-node voltages, as the questions coded them | 72.5 |
| Their exponents, repeated in each state that was evaluated. zstd removed these | 17.6 |
| Keys | 5.0 |
| Hard outages' states | 5.0 |
| Rotations | 4.5 |
| Sketches of the flows | 3.0 |

**The floor.** The voltages are 75 million counts. Each was rounded, and that rounding alone costs about 1.3 bits: 12 MB.

**Options.** A NumPy model counted the bits of each on the stored voltages.

| Option | Voltages, MB | |
|---|--:|---|
| Each angle against the one before it, as in the questions | 71.2 | |
| For each owner, predict every row from pivot rows. The sample's columns are scaled down to a quarter of the median | 36.2 | |
| The same, to the median | 33.7 | A sample of 4,000 in place of 1,000 gave 33.6 |
| The same, to four times the median | 32.8 | Chosen |
| Round more coarsely | | Not tried: a read would differ from what was checked |
| Keep the detail at a majority only | | Not tried: one lost disk would leave a single copy |

Keys became ranks among the solution's keys, and the rotations a packed column.

**Result.** The same first snapshot leaves 155 MB. Both figures include 13 MB of rosters, which later snapshots share, so those take
0.50 of what they did. On a later commit a second snapshot left 138 MB, and one of `stitched-62k` 20 in place of 28. The packing's own functions are under 1% of the snapshot's CPU time, and siblings exchange 110 MB less.

**Wrong guess.** I expected a low rank everywhere. It is 4 to 16 for a distant owner, whose boundaries shrink to a third. For a neighbour or
for the area itself it is nearly full, and 96 pivots left 0.8 to 0.97. Those outages are sparse in another sense, each near a few ties.
Predicting one from a similar outage might reach them, and was not tried. A quarter of the old size would need that.

**Exactness.** A decoder must round the very sums that the encoder did, on any processor. Weights have at most 20 fractional bits and a
boundary's residuals sum to under 2^32, so every sum is exact in a double, in any order. A larger boundary is stored as it came.

**Test.** `StateGroups.GiveEveryStateBackToTheLastBit`. Every solver test reads its states through the groups.
