# Five leads in the solver

> Do five doubts from reading the code hide a wrong or lost verdict? None was shown to, so nothing changed.

| Lead | What was tried | Result |
|---|---|---|
| `has_upper_twin` passes a root if its search does not converge | Counted its calls | It converged in all 335 calls of the tests of twins and resonances, and 1,900 random networks never called it. A search that is cut short already makes the outage `undetermined`. Failing the root would refuse those whose every nose has its pole, on no evidence |
| `reverses_a_mode` skips single lines | Ran it on them too, with no effect on the verdict | It fired in none of 10,747 tests on feeders and narrow ranges. In 1,000 small networks it fired in 867 of 33,926, and the oracle faulted no outage there. It would only slow those |
| `leap_if_vertical` is unbounded | Read the code | It is gone. `leave_vertical_start` does its work, and what lies beyond that leap is on a chain of its own, which gives no margin and is never `connected` |
| A settled stage is `undetermined` when replicas alternate, in 100000319 | Compared cut and whole for seeds 100000300 to 100000319, and ran the named audit of that seed | No fault shows. Two stages began again once, and none did with the 2 MB of questions lifted, which bears out the suspected cause. A stage is given up only at its third such loss, and each takes a change of replica. The bound stays, since a question must be bounded |
| `case300` in 5 or 8 areas stays pending on a loaded machine | All 480 outages, with three replicas each, at a load of 80 on 32 cores | On five cores they were published in 5 and 8 s. On one core they took 15 and 24 s, and the second left 56 outages `undetermined`, which is `lockstep-at-noses-fills-the-cycle` |
