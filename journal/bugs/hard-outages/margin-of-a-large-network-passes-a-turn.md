# A large network's long steps can pass over a turn

Bug `margin-of-a-large-network-passes-a-turn`. It is open, and is what remains of [wrong verdicts on random networks](wrong-verdicts-on-random-networks.md) where
lockstep cannot be had at every nose. A model found it by adding 1,500 idle buses to one area of 92000021.

The curve of `busbar-46` ends at 0.407. Long steps check a point at 0.379 and the next that holds at 0.443, and give a margin of 0.460. Areas meet folds of their
own on the way, so the nose is probed, but a probe looks only forward.

The [cures of the area's own trace](switchback-in-a-large-area-is-a-collapse.md) and [of its updates](margin-out-without-a-series-capacitor.md) do not change it. Lockstep from the
base solution gets it right. It could be given to every contested nose, but in a drawn study of case_ACTIVSg10k that takes 35 to 100 MB for each, and
the snapshot's bound would leave most of them `undetermined`.

Up to 8,000 buses and about 100 ties, a doubtful nose [now gets lockstep](margin-wrong-without-series-capacitors.md), which cures the case with 1,500 idle buses. With 8,000
at the owner, that bug's five lines of `case59` still give 0.76 for 0.517. Waypoints alone could show a turn there for one exchange, but not place it, and the largest study has no time for one more.

Two cheaper signs were measured. How far the X-nodes have moved does not tell when to check waypoints: in that case it is 0.003 pu, as in most ordinary collapses.
[A last state that does not hold](margin-too-low-in-long-steps.md) marks 3 of 203 collapses of the drawn studies. Lockstep for those would cost seconds in one snapshot of five, so their margins stand unconfirmed.

Three more cures were tried, with lockstep turned off, on twelve public cases near collapse in 500 cuts and loads. Of 4,362 collapses, 5 had wrong margins, and all five were flat or contested.

| Tried | Result |
|---|---|
| Waypoints for doubtful noses, which could share the probe's exchanges | They showed none of the five, and raised 17 false alarms |
| A flat nose probed at 0.05 past its margin, as others are | The same five, and 5% more exchanges |
| A probe for every nose that [rests on the first step](nose-rests-on-the-first-long-step.md) | In the kept cases 23 faults for 28, and three false collapses fewer. But `continent-250k` has such a nose, and no time for the 11 exchanges of its probe |

Between 1,500 buses in an area and 8,000 in all, only doubtful noses get lockstep. Solved that way, the kept cases have 9 wrong margins in about 1,000 collapses, in three networks.
Those noses are steep and uncontested, and pass their waypoints.

[Lockstep that decides nothing](undecided-lockstep-leaves-a-wrong-margin.md) no longer leaves such a margin standing.

Test: `tests/solver/test_margins.py`.
