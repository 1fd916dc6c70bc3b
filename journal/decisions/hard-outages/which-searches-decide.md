# Which searches decide

> Can `src/solver/continuation` lose 1,900 lines by dropping the searches that newer ones have made needless? No: nearly each is some outage's only way to its state.

## The problem

The folder had 11,877 lines, and was to end under 10,000. Its searches were added one bug at a time, so some might have become needless.

## What was measured

Each search logged whether it had found a solution. The run had all kept cases and 800 fresh networks each of the plain, narrow and feeder kinds, unpadded, at `c35b0958`.
About 8,300 outages were searched off their curves.

| Search of an outage | Run | Found a solution | Alone did |
|---|--:|--:|--:|
| Past switchbacks | 6,103 | 775 | 51 |
| Other limit states | 8,304 | 1,088 | 47 |
| A flat start, alone first | 8,302 | 416 | 25 |
| Round the turn | 4,102 | 716 | 3 |
| Regaining a voltage | 3,826 | 3 | 3 |
| Relaxation | 6,731 | 868 | 2 |
| A central solver's attempts | 4,565 | 394 | 0 |
| A second flat start, with a short extent | 8,304 | 396 | 0 |
| From above | 380 | 30 | 0 |

Within the first, the trial of limit states passed 335 turns that the way round did not, and the way round 520 that the trial did not.

Of 2,862 solved base cases, 431 took the canonical sequence and 1,571 the direct solve. The curve from the model's voltages decided 580, relaxation 236, the curve from no load 37,
the drawn fallback 5, and the flat relaxation and the upper twin one each. A central solver's attempts and loading in lockstep decided none, but no large network was in the run, and loading was added for `root-beside-a-resonance`, which was not either.

## What went

- The second flat start.
- A central solver's attempts, wherever other limit states are tried, since those begin with the same attempts. They remain for networks with many plants, which have nothing else.
- The search from above stays. It costs two lines in an outage, since the base case needs the rest, and 380 runs are too few to condemn it.

That is under twenty lines. Nothing below the folder includes it any more, and it includes neither `batch` nor `results`, which `test_layers.py` now checks. For that about 300 lines moved to `area` and `controls`, which is no reduction.
With the cures and the shorter chains of the same day, **the aim is missed**, and the folder is about as long as it was.

## What would reach it

Only a merger of whole methods. A base case follows its curve with `continuation.cpp` and `tracer.cpp`, in long steps that are not linked, and an outage with `plan.cpp`, `stride.cpp` and `turn.cpp`. One of the two could go,
which is 700 to 900 lines. The base case's ten stages could go too, if the canonical sequence and pivoting were made fast enough to be its only fallback. Both change which of several legal states is found, so each needs the whole audit. Neither was tried.
