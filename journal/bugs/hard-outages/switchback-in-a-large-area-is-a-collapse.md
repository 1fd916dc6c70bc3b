# In a large area, limits that switched together passed for a nose

> In a large network, a switchback can still pass for a nose

Bug `switchback-in-a-large-area-is-a-collapse`. A model found it by adding 1,500 idle buses to the [random networks](wrong-verdicts-on-random-networks.md) that lockstep had cured.

## How it showed

`branch-79` of 84000273 had a margin of 0.627 for 0.779, and `branch-326` of 84000462 was a false collapse.

## The cause

There are two, one behind the other. A long step of the area's own trace switched plants together and landed in a regime that leads backward. That gave a
bracket at 0.627, although the curve has no limit before 0.713. There it does turn, in a switchback of 0.004 pu, which was sought only if the tangent was under 0.1.

## The fix

Before an area with a series capacitor believes a nose with a tangent under 1, it goes through the bracket from limit to limit. If that leads on, so does the trace.
If it turns, 60 limit states are tried from there.

| Tried first | Result |
|---|---|
| Lockstep at every nose | Right, but a collapse of `europe-13k` takes 4 CPU-s and 230 MB, and one of `strained-62k` 20 to 180 exchanges in which every area is factored |
| The wider search of limit states alone | None of five wrong results changed, since it began at the false bracket |
| Probing noses four times as steep, and only just past the bracket | None changed |
| Limit by limit alone | One of four cured |

## Cost

No exchange. The collapses of `strained-62k` take 6.4 CPU-s for 5.3, and those of four drawn studies up to 13% more, with the same verdicts. These are single runs on a busy machine.

## Tests

`tests/solver/test_margins.py` and `HardOutages.OfALargeNetworkPassASteepSwitchbackLimitByLimit`.
