# A large network's long steps can pass over a turn

Bug `margin-of-a-large-network-passes-a-turn`. It is open, and is what remains of [wrong verdicts on random networks](wrong-verdicts-on-random-networks.md) where
lockstep cannot be had at every nose. A model found it by adding 1,500 idle buses to one area of 92000021.

The curve of `busbar-46` ends at 0.407. Long steps check a point at 0.379 and the next that holds at 0.443, and give a margin of 0.460. Areas meet folds of their
own on the way, so the nose is probed, but a probe looks only forward.

The [cures of the area's own trace](switchback-in-a-large-area-is-a-collapse.md) and [of its updates](margin-out-without-a-series-capacitor.md) do not change it. Lockstep from the
base solution gets it right. It could be given to every contested nose, but in a drawn study of case_ACTIVSg10k that takes 35 to 100 MB for each, and
the snapshot's bound would leave most of them `undetermined`.

Test: `tests/bugs/test_margin_of_a_large_network_passes_a_turn.py`.
