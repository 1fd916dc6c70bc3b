# Long steps passed the first nose in networks of plain lines

Bug `margin-wrong-without-series-capacitors`, found by a model tester of the solver's answers.

## How it showed

`case59` and `case57` were heavily loaded, and made modest by 120 idle buses. Their margins were then 0.601 for 0.309, 0.760 for 0.517, 0.418 for 0.497 and 0.416 for 0.509.

## The cause

Only a series capacitor sent a modest network's nose to lockstep. But near collapse, plain lines too have several pieces of curve close together.

| Case | What long steps did |
|---|---|
| An SVC's transformer | Held a point at 0.57 on a later piece, and bracketed that one's nose |
| A unit | Held a point on a lower piece |
| `case57` | Bracketed a flat curve with a point that was 0.019 pu off it |
| Five lines | Went to 0.76 in one leg. A remote area has no solution from 0.52, and has one again before 0.76 |

The first three were already contested or flat, but the probe that followed looks only forward. Nothing showed in the fourth, which took two exchanges.

## The fix

A contested or flat nose is followed again in lockstep, wherever an exchange costs no more than a modest network's can. Any other nose there has its waypoints checked, and
goes the same way if one has turned. If lockstep decides nothing, the probe follows as before.

Tracing the owner's area again in short steps, with no exchange, was tried first for the fourth case. It saw nothing, since the fold lies in another area.

## Cost

| Collapses | Exchanges | MB | Wrong margins |
|---|--:|--:|--:|
| 561 in 24 cuts and loads of those cases | 8,514 to 14,293 | 22 to 50 | 6 to 0 |
| 6 in a synthetic study of 800 buses | 6 to 12 | 0.03 to 0.10 | |
| 9 in `case1354pegase` at 1.1 times its load | 25 to 34 | 0.09 to 0.25 | |

An ordinary collapse takes 12 ms of CPU time for 5. An owner does not know the size of another large area, so beside one far larger than itself it may spend seconds on a doubtful nose.
Networks of over 8,000 buses are as they were, and [can still pass a turn](margin-of-a-large-network-passes-a-turn.md).

## Test

`tests/solver/test_margins.py`.
