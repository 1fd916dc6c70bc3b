# In a large network, a switchback can still pass for a nose

Bug `switchback-in-a-large-area-is-a-collapse`. It is open, and is what remains of [wrong verdicts on random networks](wrong-verdicts-on-random-networks.md)
once an area has over 1,500 buses, or the network over 100 ties. A model found it by adding idle buses to the networks that had been cured.

With 1,500 of them, `branch-79` of 84000273 has a margin of 0.627 for 0.779. Under the same method, `branch-326` of 84000462 was a false collapse.

| Tried | Result |
|---|---|
| Lockstep at every nose | Right, but a collapse of `europe-13k` takes 4 CPU-s and 230 MB, and one of `strained-62k` 20 to 180 exchanges in which every area is factored. Drawn studies have up to 370 |
| The owner's own search of limit states at noses ten times as steep, with 60 states for 12 | None of five wrong results changed |
| Probing noses four times as steep, and only just past the bracket | None changed |

No false collapse has been seen in a public case of that size.

Test: `tests/bugs/test_switchback_in_a_large_area_is_a_collapse.py`.
