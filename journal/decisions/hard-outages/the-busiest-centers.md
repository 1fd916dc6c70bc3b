# The busiest centers of three large studies

> Is `areas-70k` slow for the work of its busiest center, and why did that of `hundred` seem to rise by 1.8?

## The problem

On [separate machines](../testing/separate-machines.md#the-second-pass-at-a26774de), the busiest centers of `areas-70k`, `members-300` and `hundred` took 124, 100 and 53 CPU-s
for a snapshot. That page concluded that each study is bound by this work. I sampled the stacks of `solve_study --owners` for each, at `c495293e`, on four cores of a crowded machine.

| Share of the samples, % | `areas-70k`, centers 25 and 33 | `members-300`, center 3 | `hundred`, center 96 |
|---|--:|--:|--:|
| Products with a few columns, mostly passes down the boundary's fronts | 16 to 23 | 4 | 5, and over a third of its hard outages' own steps |
| Closing the system of the owner's X-nodes: one dense factorisation for each point | 4 | 16 | |
| Taking in the other areas' updates | 10 | | |
| New reductions | 6 | | 3 |
| The owner's own steps, CPU-s | 67 and 51 | 28 | 15 |
| Its hard outages | 104 together | 33 | 3, of 2 to 3.5 s each |

The samples include the other areas' answers, and for `hundred` also reading the study and its base case.

**The conclusion was wrong for `areas-70k`.** Only the whole list showed it. Two outages of centers 45 and 52, which are not busy otherwise, each took 49 CPU-s, 25 s of them in a row, and
over 100 MB. Both ended `undetermined`, at their bound of work. On slower cores and 100 Mbit/s that is about the whole deadline, whatever the busiest center does.

Each was a plain collapse. Its owner tried a flat start alone, against the others' equivalents, and there its own few plants all reached their limits. A point that is found alone lists no other area, so
it seemed that no plant held a voltage anywhere. That began the search for voltage control: 36 relaxations of all 52 areas, side by side, although 51 areas held their voltages throughout.

## What each change gains

Old and new ran at the same time on the same cores, once each unless two figures are given. Like runs differ by a tenth. Exchanges and bytes are exact.

| Change | By itself |
|---|---|
| A point found alone has not lost voltage control if over three of the assumed areas hold a voltage | `line-88183` and `stuck-breaker-61827`: 98 CPU-s, 227 MB and `undetermined` become 3 CPU-s, 8 MB and `collapse` |
| A plan that fails just where it failed before, with the chain unchanged, is not offered again. It had been offered eight times, bit for bit | `transformer-39502`, the longest chain: 163 exchanges for 204 |
| Products with up to four columns run along the rows. Ends of rows are masked, and a panel of a dense factorisation uses wide vectors | In the cache, two columns take 0.15 ns an entry for 0.53, and a factorisation of 500 rows 1.4 ms for 1.9. The own steps of center 25 take 10.4 s for 11.2 in a quarter of its hard outages, and those of center 3 take 22.4 for 23.9 |
| A plan's bend, and the test of the owner's plants alone, find no steps of other X-nodes. The closing factorisation copies nothing | 13.1 s for 13.9 at centers 25 and 33 together, which is within the noise. The profile had those passes at 4% of an owner's time |
| Spare threads take the branches of a pass down the fronts, with the same bits | With four threads, the own steps of center 96's hard outages last 4.9 and 4.5 s, for 6.3 and 6.3. It saves no CPU |

Three is the number of plants that can all reach their limits within the bracket of one nose, so with no more than that the search is still made.

The central oracle confirms both collapses and their margins. No verdict of `strained-62k` changed. The audit found no fault in 300 plain, 300 narrow and 724 padded networks.
The new rule needs over three other areas that hold a voltage, which few of those have. With 6 or 20 padded centers of tiny plants, only about 470 cases were solved with and without it, to the same verdicts.
The whole list of `areas-70k` was not compared outage by outage, and no test covers the repeated plan.

## The rise in `hundred`

The two passes left each center's CPU time, and put each center on a machine of the same size. From the first to the second, area 96 rose by 1.9, but the hundred centers rose by anything from 0.75 to 2.2, and 1.3 in the mean.
Area 37, which has no hard outage, rose by 2.2, and area 92, which had been nearly as busy as 96, by 1.1. Area 14 rose by 2.2 with the same messages. So the rise goes with the machine and not with the work:
the busiest center of a pass is a large one that drew a slow host. The mean's 1.3 is what `stitched-62k` showed on the same machines. I did not run the two programs on one machine.

## Wrong guesses, and what was not built

- **That products with two columns waste their lanes.** They do, but a pass over the fronts of `areas-70k` waits for memory, at 0.35 to 0.4 ns an entry either way. Only small systems gained the factor of three.
- **Those passes in single precision** would halve their bytes, and save a tenth of an owner's time. Not built: the error of 1e-8 pu in an X-node's step is 1e-4 pu of flow at a stiff tie, and links judge plants by those steps.
- **Keeping each update unpacked** saves under 1%, and costs memory for every point.
- **The bytes of `areas-70k`** were 3.6 GB in one process: 2.2 for batches, 1.2 for hard outages and 0.2 for equivalents. The first change takes off 0.2. A fifth of 0.8.0's still needs
  [short questions for quiet areas](../fast-path/estimates-in-single-precision.md#what-lost-or-was-not-built), which change the protocol and the store.
- **Searches that move every area** remain the dearest outages: `busbar-30479` and `line-38728` take 15 and 12 CPU-s, and 63 and 39 MB. A relaxation lets all plants of the island droop, so each area sends a new update in every step.
- **`members-300`** has no such outage. Its center 3 factors a dense system of all its X-nodes for each point, though most lead to one small member. Folding those into its sparse factors would save a sixth.
