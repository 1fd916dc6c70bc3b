# Few units with little reactive range got solvable cases refused

Bug `one-regulating-unit-base-case-refused`, found by a model tester of the solver's fixes. The release had it too.

**How it showed.** Three buses near 1 pu, with three setpoints and a few Mvar of range, were `diverged` once idle buses made the
network count as modest. Outages of such networks were `undetermined`, or a `collapse`.

**Cause.** With every plant at a limit, only the shunts and the losses tie the reactive balance to the level of the voltages,
weakly and with the wrong sign. Newton's step from there is wild. So switching goes round in a circle, and so does the relaxation,
since a plant at a limit has no droop: it was seen leaping between 1.0 and 1.22 pu. Only a small network pivots, and even that missed some.

**Ways that were weighed.**

- Starting 0.125 pu above and below a root with no voltage held was the earlier cure. It needs such a root, and then still switches.
- Narrowing the ranges from wide to true, or giving the voltages inertia, follows one path. Sound roots alternate with unstable
  ones along the level, and one path can leave by the first or the last of those. Neither was built.
- Every sound root has a plant that holds its voltage. If that plant is freed of its limits, it fixes the level, and the others
  settle in one way. So trying each plant finds every sound root, in as many solves as there are plants.

**Fix.** The last, as `regain_voltage_control`, for base cases, minor islands and outages. It replaces the first. It runs only if the
solve has met a point with no voltage held. That alone left 7 faults in 15,000 networks, since long steps check no point
just at the last plant's limit. Predicting that limit along the tangent caught only one of them: the others are true noses with
a sound root beyond. So outside a small network the trials also follow any outage that fails where at most three plants hold.

`solve_study --random 0 2000 --narrow-ranges` tries all limit states of 17,000 base cases and outages centrally. Cases with an ordinary root that were not given one:

| Idle buses | Before | After |
|--:|--:|--:|
| 0 | 6 | 0 |
| 130 | 71 | 0 |
| 520 | 85 | 0 |

**Cost.** Up to 40 exchanges for up to 36 trials side by side, only where no sound root was found. A peer learns how many plants an area has, up to twelve, on that path.

**Tests.** `NarrowRanges.*` in `tests/solver/voltage_control_test.cpp`, and `tests/solver/regressions/one-regulating-unit`.
