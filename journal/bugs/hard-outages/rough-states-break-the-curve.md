# Rough states break the curve

Found by the audit with 201 working plants in each area (`--narrow-ranges --padded --pad-plants 201 --pad-mva 0.1`), after the first speed work.
Three outages in 953 had the right state without `connected`: 983020066, 983020068 and 983020072.

**Cause.** A trace of each link and step showed a jump that no halving shrank. An area that had been [spared](../../decisions/hard-outages/sparing-distant-areas.md)
the last points had passed a limit unseen. Its link still began where it had last answered, so halving the share did not halve its way. In lockstep it caught up in one leap,
which was taken for a bend, and the step was halved seventeen times.

**A wrong guess.** I took sparing for the whole cause, and went back to the last state at which all areas had answered. That cured the three, and the next range had a new one, 983030002.
There every area had answered, but the waypoint was 0.00025 pu from the curve, which is allowed, and more than the whole range of such a plant. It too stood at the wrong limits.
And lockstep took up to 35 exchanges for one state, since the rounding of 101 X-nodes kept their bus out of balance by chance.

**Cure.** One rule for both: where links or lockstep fail in a large island, the chain goes back to its last exact state, nobody is spared any more, and waypoints are corrected to 1e-5 pu.
A short step along the curve also follows the rounding of its X-nodes. 983020068 takes 63 exchanges for 125, and 983030002 takes 161 for 380.

**Two false collapses, both older.**

| Seed | What happened | Cure |
|---|---|---|
| 983030055 | The curve is a staircase of hundreds of turns, each 0.0004 pu wide. The search passed three and ran out of exchanges, and the first was published as a collapse at 0.016 | A search that is still passing narrow turns leaves the outage `undetermined` |
| 953100372 | Two plants hand over across 0.00015 pu, and the headroom ends just after. The turn outranked the shortfall | A turn under 0.001 pu that the search has passed does not count |

The state past such a turn is now offered to the chain as well. If links lead there, the turn was feigned by the band of the limit rules, and the curve goes on. That cured 916009216 of
[`unbroken-curve-is-not-connected`](unbroken-curve-is-not-connected.md). What is left of that bug is the test of the branch beside a resonance.

**A third, which my speed work brought out.** In 983060029 the way round a flat turn stalled 0.0002 pu beyond it, and nothing else found a root, so the turn was published as a collapse.
Before `a4f1a200` that case had been `undetermined`. I first blamed the slight limits that lockstep now passes, but it stalls the same with none passed. Past one share, every step lands 0.0047 pu off the curve, however short it is. I take that for a switch, but have not traced which.
My first cure left such a turn `undetermined`, and lost the true collapse of 778000000, which stalls alike. So the search now goes on from such a leap, if that is under 0.01 pu.
That gets 778000000 clear of its turn, in 109 exchanges for 57. 983060029 gets to a share of 0.32 and stalls at a longer leap.
A way round that stalls at a flat turn, or near it after it has got further, now leaves the outage `undetermined`.

Threads also set one flag of doubt with a read and a write, so one could undo another's.

| Range, with 201 plants | Cases | Faults | `undetermined` |
|---|--:|--:|--:|
| 983020000, after the first guess | 953 | 0 | 8 |
| 983030000, likewise | 902 | 2 | 4 |
| 983040000, after the cure | 1,005 | 0 | 13 |

**Tests.** `tests/solver/test_audits_at_real_size.py` and `test_verdicts_of_hard_outages.py` have these seeds.
