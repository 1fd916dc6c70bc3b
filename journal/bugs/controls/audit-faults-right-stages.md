# The audit faulted right stages of named models

`audit-faults-right-stages`, found by `solve_study --named`. All four faults were the audit's, and the solver is
unchanged.

**945000326, `load-row-38`: "it loses 0.000 MW of load, not 1.713".** This was first read as a loss that Tieline hides.
The first figure is the audit's, and Tieline's 1.713 MW is right. The outage takes a load, and its scheme raises another
in a second island. The audit took the outage's own act for a transfer by the scheme, and let it cross islands. It now
counts only what the moves take off a load, and only within one island of the base case.

**945000826: 219.4 MW survive, and 227.3 go dark.** A scheme splits the island. In the traced run, of `branch-16` alone,
the parts have 241.7 and 233.6 MW, and the larger survives. A later scheme cuts 22.4 MW off it, and by
`docs/controls.md` what has gone dark stays so. The audit weighed only the last round. It now accepts a lighter
survivor if that part was no lighter in the round that parted them. At first it accepted any first of each center's
schemes, which [a second reader found too loose](../../decisions/testing/second-reading-of-the-last-cures.md).

**946000128 with `--no-lanes`: schemes stay idle.** The test federation conducted each outage alone, which has no settled
stage and which no replica does. Where stages settle it now resumes each batch with nothing finished, as a replica
can. So the instant states take the general path, and the rounds follow.

**946001349: 48.4 MW survive, and 52.3 go dark.** One bus has loads of 26.1 and -3.8 MW. The audit netted them. The solver
counts each by its size, so that listing a switch between them changes nothing, and its survivor has 55.9 MW. The audit
now does too, and `docs/method.md` says so.

**Tests.** One for each seed, in `tests/solver/test_verdicts_of_hard_outages.py`.
