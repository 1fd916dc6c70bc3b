# How a base case is solved

> What is tried, and in what order, before a snapshot is refused?

**Superseded** by [One continuation in place of the ladder](../hard-outages/one-continuation-for-the-ladder.md).

The base case is on the critical path of every snapshot, and a false refusal costs the whole assessment. Times are
thread CPU time along the critical path from `solve_study`, on a 32-core machine that was busy (load 20 to 130), so
they are high and vary by a third. Exchange counts are exact.

## Areas solve themselves, or lockstep?

Both are built, as the first two rungs. On snapshots 2 and 3 of `stitched-62k`:

| | Exchanges | Bytes | Critical path |
|---|---|---|---|
| Each area solves its interior, limits included | 4 | 2.7 to 2.8 MB | 46 to 55 ms |
| Lockstep, with one failed exchange of the other before it | 9 | 7.1 to 7.7 MB | 113 to 119 ms |

The second row was measured by accident. An area switched modes twice with no Newton step between, because releasing a
bus leaves a residual too small to look like one. The switches undid each other, and ordinary snapshots fell down the
ladder with the right answer. A fallback hides bugs in what it backs up, so look at exchange counts and not only results.

The first rung fails on the stored voltages of most Polish cases (case2736sp: mismatches of 1.3, 2.0, 2.5 pu), where
lockstep takes about 13 more exchanges. That is paid once, since the next snapshot starts from the solution.

I guessed that a cheap first exchange, with only a factorisation and no interior solve, would save time, because the
first X-node voltages are the least accurate. It made no difference: the same exchanges, and 46 to 55 ms against 46 to
55 ms. The work only moves to the second exchange.

## Any replica can answer

Lockstep needs the area's interior state from the exchange before. Sending it is not allowed, and a question that only
names it would fail at a replica that never had it. So a question carries its whole path of moves, a replica keeps
recent points by the hash of their path, and it replays what it lacks. Going back, after an overshoot or a failed ramp
step, is then just a shorter path. The cost is bytes that grow with the square of the path's length, which matters
only on the long rungs.

## A flat start

Newton's method from flat overshoots in 9 of the 14 areas of `stitched-62k` at its first step, and in one even at 4% of
that step. Ramping the whole case up from nothing solved it in 55 exchanges, of which 11 were the failed rungs before.
Of 30 public cases up to ACTIVSg70k, cut five ways and started flat, none was refused, in 5 to 84 exchanges.

- The ramp rebuilds the lines from scaled ratios. Blending admittance matrices is simpler, but a blend of two ratios
  on a short line is a large false shunt. That was worked out, not measured.
- My first version took the units' shares of the imbalance from the scaled case, where at zero they are all zero. The
  rung failed at its first step every time, and only the random networks showed it.

## Dividing the equations by the magnitude

Two plants with different setpoints across a link of no impedance circulate 1e5 pu before either reaches a limit. The
plain Jacobian linearises the losses of that flow, and its next step injects thousands of pu that are not there. With
F / vm the equations are linear in the magnitudes. Dividing by the whole complex voltage would do the same for angles,
but then an area's equivalent would no longer ignore a rotation. Alone, the change took the faults in 2,000 random
networks only from 59 to 57, because limit cycles hid it; it stays because it costs one term on the diagonal.

## Low-voltage roots

A threshold of 0.75 pu missed a random network that settled at 0.76 pu, with every plant at QMAX, where a solution at
1 pu exists. A plain threshold of 0.92 would send every snapshot of a network with a weak bus down the slow rung. So doubt needs a fall of 0.08 pu from the start as well. case2383wp pays for that once: its stored
voltages are far above its solution, and its first snapshot takes 62 exchanges.
