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

The same margin of long steps is published in a smaller network if lockstep ends `undetermined` and the nose then passes its probe. That was read from `judge_nose`, and has no case of its own.

Test: `tests/bugs/test_margin_of_a_large_network_passes_a_turn.py`.
