# Relaxing a base case

> Why was one solvable base case in 30 refused, and why did a closing breaker cost up to 70 exchanges?

Two faults of the base case had one thing in common: the method that came next hid them, or had been deleted. All figures
are from `solve_study --outages 0`. Counts of exchanges are exact.

## Tangled plants in a network that is not small

Of 4,000 random networks of about 300 buses (`--random 71000000 4000 --more-buses 250`), 119 were refused although the oracle
solves them. Each has a hundred plants, a dozen series capacitors and as many links of almost no impedance. Lockstep and
[pivoting](pivoting-from-drawn-limit-states.md) solve such tangles, but pay two exchanges for each plant that switches.

| Option | Result |
|---|---|
| Let the base case of a large network escalate to lockstep and pivoting | Not built. An earlier trial had cured two thirds, and a real network passes hundreds of limits |
| The relaxation of 0.3.0, at `7ef46f0` | One droop for all plants, a whole solve for each step, and labels of limit states on the wire |
| An interior-point method | Not built. It needs the inertia of the whole Jacobian to pass a capacitor, and a conductor has only a sign |
| **The same relaxation, with one Newton step for each step in time, and a droop for each plant** | Kept. It solves all 119, in 15 exchanges on average |

A plant sees by itself when its step is too long: it leaves a limit and comes straight back. Whatever the others do, a steep
enough droop of its own gives it the right direction. So each area adapts its own plants, and the wire gains one flag.

### What each part gains

The relaxation alone from the flat start, on 2,500 networks, of which about 350 seem to have no solution:

| | Solved |
|---|--:|
| With a first droop of 2% | 2,139 |
| A return to a limit does not halve the next gain | 2,125 |
| It does not slow the gain's growth | 2,125 |
| Neither | 2,109 |
| Gains grow by 3 or 4 times a step, not 2 | 2,132 and 2,130, for half an exchange less |
| Steps of 0.1 pu at most, not 0.2 | 2,130 |

I expected that the droops should move only after a short Newton step. Moving them after every step is better: 859 of 1,000
against 851, and none over 40 exchanges against 25.

Those settings then missed 73002867, which the old fallback had solved. Of 15,000 networks, 3,010 failed or took over 24
exchanges, and some setting solves 950 of those:

| First droop | Gives up after | Solved | Exchanges to give up |
|--:|---|--:|--:|
| 2% | 10 long steps | 900 | 12 |
| 2% | 30 long steps | 936 | 32 |
| 2% | 10 more long steps than short ones | 913 | 12 |
| 0.5% | The same | 905 | |
| **5%** | The same | 941 | |
| 10% | The same | 933 | |
| 5%, and a plant whose voltage leaps gets a steeper droop | The same | 935 | |

A second attempt with another droop would add five at most, and cost every refusal 12 exchanges. I had feared that 5% leaves a
strained network too little support. Nine public cases within 0.002 of their greatest load factor solve with either, in up
to four more exchanges with 5%.

### Its place

Snapshots solved of 2,000, and their mean exchanges. The oracle solves under half.

| After Newton's method and the curve | Solved | Exchanges | Of a refusal |
|---|--:|--:|--:|
| From no load, the fallback (as before) | 1,382 | 26 | 128 |
| From no load, relaxation from where that stalled | 1,487 | 29 | 108 |
| From no load, relaxation from the start, and from where that stalled | 1,755 | 34 | 118 |
| Relaxation, from no load, the fallback | 1,755 | 27 | 141 |
| **Relaxation, from no load** | 1,755 | 27 | 104 |

The refusals' means include small networks, which search in full. The fallback added nothing on the 3,010 either, so a large
network's base case no longer runs it. The curve stays first, since it keeps to the last solution's branch and its folds name
the suspects.

On the bad day `pocket`, every method finds the same root, and it fails the test for the upper branch. Relaxing there took 36
exchanges for 20. So a large network with a doubtful root relaxes only if the path from no load finds none.

Relaxing on the way up from no load failed: 292 of 1,000. That path ramps the taps, and a step with no predictor drives 1e5 pu
through a link of no impedance.

| Refusing a study at 1.3 times its load | Exchanges, before and after | MB | Critical path, s |
|---|--:|--:|--:|
| `west-10k` | 88, 61 | 32, 26 | 0.8, 0.8 |
| `europe-13k` | 52, 36 | 61, 50 | 2.9, 1.8 |
| `strained-62k` | 60, 52 | 25, 17 | 3.7, 2.4 |
| `continent-250k` | 79, 56 | 208, 108 | 9.4, 6.4 |

The times are one run each, on a busy machine.

## A breaker that closes

The first snapshot of `continent-250k` took 17 exchanges, and was put down to the cold start. That was wrong: the model's
voltages solve the model exactly. The snapshot closes a line of 8e-4 pu across them, which then carries 109 pu. Any snapshot
can do that.

Newton's method linearises the reactive loss of that flow, and its step draws several pu from buses that have none. The curve
is no better. Its reliefs are constant powers, and with 109 pu of them the start lies beyond a fold. Both ended at a collapsed root,
and the path from no load hid it.

| Option | Verdict |
|---|---|
| Go to the path from no load sooner | It still costs nine exchanges, and forgets the last solution |
| Compare the network with the last one | Exact, but it misses a flat start and a model's stale voltages |
| **Find lines whose flow is a mismatch at both ends, and remove it by one solve with the admittance matrix** | Kept. A snapshot with no such line pays one pass over its lines |

| Exchanges | Before | After |
|---|--:|--:|
| `continent-250k`, snapshot 1 | 17 | 4 |
| A coupler of 1e-4 pu or none closes in an area of a synthetic study | 4 to 70 | 3 to 4 |
| The same beside a tie | 6 to 29 | 3 to 6 |
| Flat starts of 17 public cases up to `case_ACTIVSg25k`, each cut three ways | 6 to 37 | 6 to 13 |

Counting flows from 1 pu, not 5, also moves a flat start at ordinary taps. It gained an exchange here and there, and took one
cut of `case_ACTIVSg10k` to 47.

## What remains

On 4,000 networks from seed 74,000,000, which played no part in the design, no base case was falsely refused or wrong.

- 63404630 is refused. Its curve ends at a share above 0.9999, so it has a solution only within the oracle's wider band.
- 65100904 is refused. It has no reactive limits, and plants hold their voltages across three series capacitors. The curve folds at
  0.82, and only the oracle's Newton steps reach the root beyond.
- 72075850 has no limits either, and two absurd roots. Tieline gives the one that reaches 1.56 pu, and the oracle the one at 0.33.
- 73002053, with 250 more buses, is published in a legal state with a bus at 0.83 pu, where the oracle has one at 0.90.
- A small network with a sag still searches for 40 exchanges, as `case300` does from a flat start.
