# Comparing with other solvers

> When two solvers differ, which is right?

All times here are from a machine with a load of 40 to 110 on 32 cores.

## The problem

The checker proves that a state obeys the rules. It cannot tell a false `no_solution` or a low-voltage solution. Other
solvers can, but each has rules of its own, so a plain comparison is full of differences that mean nothing.

## Decisions

**Judge the peer too.** A differing answer is put to Tieline's rules from its voltages alone, which names a bus and a
rule. That found each mismatch in the settings within minutes:

| Symptom | Cause | Cure |
|---|---|---|
| PowSyBl 3e-3 pu off a setpoint in case6470rte, not at a limit | Units with a range under 1 Mvar do not regulate | All powers times 100 |
| pandapower 0.7 Mvar out of balance in case6470rte | Transformers' charging | Moved to bus shunts; then 2e-13 pu from lightsim2grid |
| Both batches 0.5 MW off the slack rule in case2383wp | They share on from the base case's outputs | Asked again as a base case: 3e-4 became 1e-6 pu |

**Let the federation choose the outages.** Reading a state costs far more than solving it, and random outages nearly
always agree. So the federation solves 1,000, and the peers get those it could not solve, plus a few others.

**Try each mode in a process with a CPU limit.** In one process, lightsim2grid's `NROuterDist_KLUStaticPivot` with
minimum-fill ordering had not finished 12 outages of `stitched-62k` after 10 minutes, and could not be interrupted.
With its default ordering it took 0.50 s an outage; `NROuter_KLUStaticPivot` with minimum fill and one factorisation
0.46 s; and the default `NROuter_KLU` 0.88 s. These include reactive limits and shared slack, about 7 Newton steps.

## Wrong guesses

- PowSyBl takes 1 to 2 s for one LU of `stitched-62k`. I blamed the factor of 100, and then my way of building its
  network. The base case took 23 s without the factor and 24 s with it, and its own MATPOWER importer gave the same LU times.
- A profile showed PowSyBl running in lightsim2grid's copy of KLU, which that package exports to the whole process.
  That was not the cause either (22 s against 23 s), but the race now keeps them apart.
- PowSyBl's fast decoupled solver was 3 to 6 times slower than its Newton on case1354pegase.
- The checker refused two answers that followed Tieline's rules: it had no rule for an infinite PMAX (595 running units
  of case8387pegase), and broke ties between equal successors of the reference unit by row, where Tieline goes by center.

Not measured: lightsim2grid built with `-march=native`.
