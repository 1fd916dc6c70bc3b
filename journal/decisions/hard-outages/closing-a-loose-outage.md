# Closing a loose outage

> What keeps a weak outage from getting closer, and what shows a root past a fold?

## The problem

After [two rounds of guards](../fast-path/small-residuals-near-collapse.md), five results in 20 million were still up to 2.4e-4 pu from
the oracle's, and a few lay on a lower root. I expected outages that the guards had missed. But most had been marked as
weak, and had taken five to seven exchanges. They could not get closer.

| Seeds | Cause | Cure |
|---|---|---|
| 4100770, 5025708, 5117892, 5216874 | A floor. Flows cross in steps of 1e-5 pu, and the other areas, which cannot see that the whole is weak, left residuals worth 4e-5 pu of flow. The worst buses moved by some 20 pu for each pu | The owner names loose outages. All areas solve them closely, and round them 32 times as finely |
| 4431178 | The owner had lost its voltage control, so the true error was 11 times what the base equivalents said | The next step is computed on the corrected factors, at all the owner's buses |
| 6003300, at 5e-5 pu | With reference slack, the sum of the mismatches turns the reference bus and no X-node | That bus's area sends its slope |
| 3068366 | Limits switched to a state past a fold | The sign of the correction's determinant |
| 5140814 | The acceleration converged on a root that plain steps would leave | The sign of the last secant |

## Options

| Option | Result |
|---|---|
| Send small networks down the general path | Not built. The random networks would pass, and would no longer test the lanes |
| Send loose outages there | Not built. One costs 2.5% of a snapshot of `stitched-62k`, and a base case just past the bound would send all |
| Call every outage of four exchanges loose | Not built: that is 16% of `stitched-62k`. By the measured figure it was one in 18,000 |
| Count the owner's own weak steps fourfold too | 11 more outages of `synth:heavy` left the lanes in four snapshots |
| Bound the slack's step by a fixed 0.25 rad for each pu | With reference slack, `stitched-62k` took 191 exchanges for 148. The true slope costs none |
| Leave at any negative secant | One outage of `stitched-62k` had one on its way to a sound root. Only the last counts |
| The same sign between exchanges | It marked 55 of 1.3 million results, and none was on a lower root. Dropped |

## Results

Results of the fast path with the oracle's limit states, on even seeds from 6,000,000. The second row's had not been
looked at. Two fifths of them ran with the fixed bound on the slack, which the true slope then replaced.

| | Results | Over 2e-5 pu | Over 4e-5 pu | Over 6e-5 pu | Worst |
|---|--:|--:|--:|--:|--:|
| Before | 6.3 million | 1,565 | 36 | 6 | 8.7e-5 |
| After | 8.5 million | 997 | 9 | 2 | 6.5e-5 |

| | Exchanges in the lanes | On the general path |
|---|---|---|
| `stitched-62k`, six drifting snapshots | 849, as before | 21, as before |
| The three synthetic studies, four snapshots each | 672, as before | 134, as before |
| case9241pegase cut 14 ways | 495 to 510 | 130 to 131 |
| case6470rte | 300 to 319 | 3, as before |
| case3120sp | 251, as before | 18, as before |
| case_ACTIVSg2000 | 146 to 148 | 2, as before |

The corrected step takes 1.1% to 1.4% of the lanes' CPU time.

## What is left

The worst results that remain are lost units, with gaps of 5e-5 to 8e-5 pu that no exchange had shown to matter. The
owner's step is exact for its own lines and limits, but not for those of the other areas, nor for curvature. So this is
still an estimate, and no bound.
