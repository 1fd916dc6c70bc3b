# Replicas that had been slowed together forgave each other late

`SlowReplica.WorksAgainOnceItsLinksHaveRecovered` began to fail after changes elsewhere. The messaging code was that of 0.9.0.

**How it showed.** A minority of each center had 400 ms more on its links, and then recovered. Four snapshots later, after 1.75 s, the recovered replicas still held each other unfit.
It did so with 11 seeds of 11.

**Cause.** To a slowed replica all others are late, which it takes for overload: its allowance grew from 80 ms to between 230 and 450. The period at which it asks again of a replica
that has stepped aside was stretched alike, from 0.4 s to as much as 2 s. In the trace, all four stopped stepping aside about 0.55 s after the recovery.
Replica 1/0 had asked 0.2 s too early, and did not ask again before the test ended. The healthy ones asked every 0.4 s.

**Fix.** That period is stretched only where probes are dear: in a crowd, or while the replica's own ticks are late. The test is unchanged, and passes with 11 seeds of 11.

**Cost.** At most 2.5 probes a second to each replica that has stepped aside, among fewer than 64 replicas, as without overload.

**What was tried.** Each alone, with 11 seeds:

| Change | All are fit again | Verdict |
|---|---|---|
| None | not after 4 snapshots | |
| No stretching | after 3 | Taken |
| A recovered replica tells all, and they probe it | after 2 | With 100 ms of delay, near the margin, a replica is forgiven wrongly now and then, and got its work back at once. `SlowMinority.CostsLittleOnceItIsKnown/4` and `/8` failed, with 390 ms for 300 |
| A witness tells a replica at once that it is no longer distant | after 4, with 5 seeds | It does not reach those that ask seldom |
