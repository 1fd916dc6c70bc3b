# An oracle from limit to limit

> How are verdicts judged with none of the solver's rules, and what did the closing run find?

It replaces the curve and the test of the upper branch in [A continuation as the oracle](a-continuation-as-the-oracle.md).

## The problem

The oracle of 0.6.0 stepped in the share, and where no step led on it jumped to any legal state within 0.02 pu, as the
solver did. It called a root lower if voltages fell as the setpoints rose, with the solver's own allowances. Each time
the two had disagreed, one had been taught the other's rule. So it could not see a margin that lay past a narrow turn, and
it passed four outages of `europe-13k` and `strained-62k` on the lower branch. Of the 57 faults in the seeds below, an exact
prototype showed 28 to be the oracle's own errors or disputes over a label.

## The curve

Limits make the equations piecewise smooth but continuous, so one determinant's sign gives the direction along the whole
curve, through noses and corners alike. The tracer goes by length, in steps of 0.005 pu. A step that would pass a limit takes
"that gap is zero" as its last equation, and so lands on the limit to the last digits. That matters beside a link of 1e-7 pu,
where a plant crosses its whole range while its voltage moves by 1e-7: any tolerance on the step's length would skip it.

| Choice | Why, with what was measured |
|---|---|
| Currents from voltage differences, line by line | With a bus admittance matrix, rounding beside a stiff link is a net injection |
| Unloaded leaves are left out | 8,000 idle buses then cost the curve nothing |
| A unit that has under 2% of the moving weight ends no step when it stops | Such kinks were 1,874 of 4,631 steps in `west-10k` |
| A curve that meets a corner or a nose twice is closed | First guess: every turn either comes back or runs away. Many are closed loops of 0.002 to 0.009 pu, beside a series capacitor or a nose of the base case. They were 11 stalls in the kept cases; corners cured 5, and noses the rest |
| The way back from a turn may go down to a share of -10 | At -0.3, turns that moved no voltage by 0.01 pu were taken for wide ones |
| The headroom does not count on the way back | It gave a true collapse at 0.199 a headroom that "ended at -0.220" |
| A large base case is not followed from lighter load if Newton agrees with it | In `strained-62k` that curve passed 230 limits in its first 9%, at 0.13 s each |
| Exact steps in large networks too | Strides over many limits at once were planned, and not needed: the 50 hard outages of `strained-62k` take 43 CPU-minutes, and those of the other two studies under 2 each |

On 1,000 small networks the audit took 44 CPU-seconds, and the solver of 0.6.0 took 91.

## The upper branch

The solver compares the signs of five determinants at one point. The oracle moves the root: injections, shunts and charging
shrink to nothing, ratios go to 1, and setpoints to 1 pu, with each plant in its limit state. The upper root arrives at flat
voltages. Ratios must shrink by their logarithms, since a blend of two admittance matrices is two transformers in
parallel, with a circulating current. Shifts along a spanning tree are taken out first, so vector groups play no part.
Where no voltage is held, one bus is held where it is, and more reactive power must raise it.

The two tests were written apart. Both reject `branch-7839` of `europe-13k`, and both take the same roots from the kept
cases 311718, 5081384, 7677164 and 60132050. They differ on 11768218, whose base case has a root at 0.332 pu that unloads
well, and whose five signs change.

A wrong guess: that in given limit states only one root unloads to flat, so that the old fault "differs from the central
solver with the same limit states" could go. In 198014168, a loop whose reactances cancel, the new audit then passed a base
case that the old one faulted. The fault was put back.

## The closing run

These ranges were named and committed before any audit had seen them.

| Networks | First seed | Count |
|---|--:|--:|
| Small, with islands and DC lines | 710,000,000 | 30,000 |
| `--narrow-ranges` | 720,000,000 | 3,000 |
| `--more-buses 250` | 730,000,000 | 200 |
| `--idle-buses 8000` | 740,000,000 | 2,000 |

After a cure in the check, the next ranges start 1,000,000 further on.

The run was stopped for lack of time, so only the narrow ranges are complete. Its solver was that of `9b3144e` but for that
commit's own change to the fast path, and a few to the searches. The comparison is with 0.6.0.

| Networks | Outages | Faults | Solved, now `undetermined` | Collapses, now `undetermined` |
|---|--:|--:|--:|--:|
| 14,000 small, with islands and DC lines | 938,618 | 9 | 0 of 890,809 | 6 of 2,188 |
| 3,000 with `--narrow-ranges` | 21,711 | 2 | 1 of 19,936 | 9 of 1,705 |
| 110 with `--more-buses 250` | 64,897 | 0 | 0 of 64,340 | 3 of 234 |
| 750 with `--idle-buses 8000` | 49,767 | 1 | 0 of 46,718 | 0 of 136 |

No curve stalled. One small network was refused for a resonant loop. Four outages were `MISSED`; those that were looked at are DC lines
that the solver does not study, probably idle ones beside an unsolved island. Seven solved outages became a `shortfall` or a `collapse`, and three base cases are now refused (710001143, 710002514,
710008143), all with the audit's consent. The likely cause, not confirmed, is that near equals now go by a public order.

| Fault | Cases | State |
|---|---|---|
| Connected, though the last regulating plant reaches a limit and the curve runs back | 720001973 `branch-7` | Cured in `df75275` |
| Connected by a leap from a start that is almost vertical | 720002968 `generator-2`, 710009356 `generator-5`, 710009790 `busbar-102`, 710009929 `generator-24` | Cured in `df75275` |
| Not connected, though the curve is unbroken | 710000953 `branch-44`, 710000992 `generator-2`, 710009910 `generator-12` | Open |
| The same | 710003953 `branch-5` | Gone at `d24e16f` |
| A margin of 0.149, though another island turns at 0.029 | 710010581 `busbar-1` | Cured afterwards: at a part of the outage, only the curve counts |
| Connected, but 0.0012 pu from the curve's end | 710013682 `branch-29` | [Cured](../base-case/plants-that-switch.md#which-plants-a-link-tests) |
| A base case with a root between 0.965 and 1.053 pu is refused, as by 0.6.0 | 740000662 with 8,000 idle buses | Open |

After the cures, only the narrow ranges were run anew: 3,000 from 721,000,000 at `d24e16f`, with no fault and no stall.

The first snapshot's hard outages of `west-10k`, `europe-13k` and `strained-62k` have no fault. Only `branch-7839` of the second, and
`branch-40232`, `-40233` and `-44430` of the third, became `undetermined`. The known seeds below have no fault, nor has `case300` at 1.03 times its load.
198014168 and 65100904 are refused for their loops.

| Kept case that loses a solution, at `20baa84` | Outages | Now |
|---|---|---|
| 11768218 | The base case, and so all | Refused |
| 43021 | `branch-19`, `branch-20`, `busbar-38` | `undetermined` |
| 5081384 | `branch-16`, `branch-29`; `branch-9`, `busbar-3` | `undetermined`; `collapse` |
| 7677164 | `branch-37` | `undetermined` |
| 311718 | `busbar-29` | `undetermined` |
| 7466525 | `busbar-21` | `collapse` |

The base case of 60132050 takes another root.

## Earlier runs, by the old oracle

For shocks and returns at commit `ccf783d`, seeds from 7000 on gave 1,022 returns in 14 public cases of 30 to 10,000 buses, with no fault. Of them, 5 were in cases of
over 6,000 buses.

`solve_study --audit hard` was run at commit `7e56568` on 45 strained studies: seeds 300 to 339 with
`--buses 2000 20000`, seeds 16, 107 and 114, `west-10k` and `europe-13k`. Each had seven minutes for three snapshots, and the
audit finished 109 of the 135. The first 300 outages of each study's first snapshot were judged too, with no fault.

| In the 9,373 outages that left the lanes | Result |
|---|---|
| `solved` below the central solver's state | 1: seed 16, `busbar-77254`, whose curve turns back at once. It now ends `undetermined`, though plain Newton has a root |
| `collapse`, where the oracle's curve leads to a solution | None of about 6,700 |
| A margin out by over 0.05 | 2, too low by 0.064 and 0.051 |
| A last state that lies past the nose | 1, by 0.005 |
| `undetermined` | 49, and at most 5 in a snapshot. The oracle solves none of them |
| Cost of one outage | At most 39 exchanges and 4.7 MB |

### The known seeds of 0.6.0

These figures have the solver of commit `90cee8e`. Three faults that an earlier solver showed on the same seeds were cured before this run.

| Networks | From seed | Collapses | Faults | Solvable, but `undetermined` |
|---|--:|--:|--:|--:|
| 300,000 small, with islands and DC lines | 421,000,000 | 46,358 | 24, in 17 networks | 1 |
| 2,000 with `--more-buses 250` | 422,000,000 | 6,292 | 4 | 4 |
| 100 with `--more-buses 1000` | 423,000,000 | 584 | 4, in two networks | 0 |

No collapse had a curve that leads to a solution. Four had a root beyond their nose, in 422000529 and 422001275.

| Fault | In that run | Other seeds |
|---|---|---|
| An outage whose curve turns back at a limit, and goes on to a legal state 0.02 to 0.04 pu from the oracle's | 421004620, 422001464 | 198004343, 320007158, 340002590, 412000440, 412000444 |
| An outage in a state that is not ordinary, or is below the central solver's | 421132588, 421225090, and 421285205 at up to 1.75 pu | 411006210 |
| An outage between 0.86 and 1.1 pu that fails the oracle's test of the upper branch | 421255712, 422000724, 423000092 | |
| A `shortfall`, where the oracle's curve turns back first | 421015601, 421108511, 421179051, 421214139, 421266904, 421271941, 421293474 | 98014664, 198021759, 330001491, 340003027, 340011587, 411023538, 411037199 |
| A margin 0.05 to 0.17 from the end of the oracle's curve | 421089667, 421105360, 421171542, 422000529, 422001323, 423000014 | 198012544 |
| A margin further out | | 341100064 with 250 more buses, by 0.19; 84000462 with 250 more buses, by 0.36, where the oracle does not find a jump of 0.016 pu that leads on |
| A last state that is near no solution | 421260868 | |
| A base case in which a loop with no net reactance carries a heavy current, though a root without it exists | | 198014168 |
| An outage between 0.93 and 1.06 pu, whose curve leads to a state between 0.75 and 1.21 pu, with no reactive limits | 421041995 | |
| A `collapse`, though an ordinary state exists elsewhere | | 2393 with `--narrow-ranges --idle-buses 120` |
| A refused base case, whose only known root lies beyond the nose of its loading, with such a loop | | 65100904 |

The base case of 63404630 is refused too. Its last plant passes QMIN just at that load: with 0.01% more there is a sound state, and with as much less none is known.
