# An exchange fewer on ordinary days

> Why did Newton's method take four to nine exchanges on mild readings, and what is the least?

**How I knew.** A trace of each exchange showed the mismatch falling by a constant factor of 70 to 1,000, and not quadratically. Areas kept their factors for 0.02 pu, and rounded their Jacobians to five bits.
Both had been chosen to save time on one machine. A last exchange often only tested the branch, since the driver expected the end only after a step under 1e-6.

23 snapshots of `strained-62k`, `faults-65k`, `members-120` and four strained studies, by `solve_study --outages 0`. No tolerance changed.

| Change | Exchanges | MB |
|---|--:|--:|
| None | 122 | 23.9 |
| The test goes with any step under 2e-5 | 117 | 24.5 |
| Under 1e-4, and factors are renewed after 1e-4 pu | 103 | 24.7 |
| And the Jacobians have eight bits, which is kept | 95 | 26.8 |
| Eight bits, but factors kept for 1e-3 pu, or for 3e-3 pu | 98, 108 | 27.1, 27.4 |
| Ten bits, sent again after a thirtieth of the change | 95 | 31.2 |

The CPU time rose by about a tenth, which is within the noise of that busy machine. The four snapshots of `areas-70k` go from 29 exchanges and 51 MB to 25 and 47.

The factors are renewed only where an area's move ends. At first they were all along its way, as in that table. One area of a test then met a false nose of its own, and took 23 exchanges for 5.

**A test that comes too early** would cost 40 to 130 ms of CPU again, which is more than the round trip. So an area repeats its last brief test if it has since moved by under 1e-6 pu, in the same limit states and with the same Jacobian.

**What stands in the way.** Three exchanges are the least from the model's voltages: the start, one step, and the step that meets 5e-7 pu. Readings that switch plants need one or two more. Starting from the last solution would let history choose the root.
