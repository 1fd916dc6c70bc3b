# One span for the other areas

> Must every area solve every waypoint of a hard outage, and test every link?

## The problem

With the closing check, the hard outages of a long list cost over twice what they did in `7dbb7d4`. A trace of each exchange showed one pattern: the owner planned about nine
points, and every other area solved them all, tested seven links, and judged six Newton steps. That was 59% of the time in `continent-250k`, and 31% in `faults-65k`.

Nearly all of it confirmed what the equivalents had said. This is how often a planned waypoint was within 0.0012 pu of the true curve, in samples of five studies:

| The owner's X-nodes had moved by | Waypoints | Within that |
|---|--:|--:|
| Under 0.016 pu | 620 | 618 |
| 0.016 to 0.03 | 51 | 37 |
| More | 77 | 4 |

## The design

While the X-nodes move by under 0.02 pu, the waypoints are the owner's alone. It tests their links as before. The other areas solve only the last, and test one link over the whole *span*,
which asks more of their own curvature than short links did. Their true equations there show what the equivalents have missed, and every waypoint must bear that error within the 0.002 pu that
a chain's states were always allowed. Their plants that switch anywhere count in every link. A span that fails is replaced by ordinary links.

What is given up: no other area evaluates its equations between the ends. The error there is inferred from the end's, and the boundary must make no detour.
The first test of that was [too coarse](../../bugs/hard-outages/a-nose-hides-in-a-dip.md), and its cure adds a few percent to the figures below.

## The result

The aim was several times less than `7dbb7d4`. **It was missed.** These are all hard outages of snapshot 1, by `solve_study --each`, in single runs of the three programs side by side on a crowded machine.

| CPU-s; exchanges, the most in a row; MB | `7dbb7d4` | `f227f93` | `0af040f` |
|---|--:|--:|--:|
| `continent-250k` | 47; 277, 29; 43 | 112; 318, 26; 202 | 56; 282, 5; 37 |
| `faults-65k` | 36; 628, 80; 27 | 83; 661, 33; 99 | 49; 602, 9; 22 |
| `members-120` | 15; 389, 40; 15 | 37; 486, 39; 77 | 25; 459, 38; 49 |
| `strained-62k` | 5.4; 109, 5; 4 | 10; 161, 15; 20 | 7.9; 139, 7; 7 |
| `europe-13k` | 5.0; 122, 34; 17 | 4.9; 86, 31; 25 | 3.8; 83, 30; 18 |
| `west-10k` | 1.2; 107, 32; 7 | 2.3; 130, 36; 22 | 2.1; 130, 35; 20 |
| A tenth of `areas-70k` | 28; 291, 33; 74 | 80; 489, 31; 628 | 75; 499, 30; 607 |

Against `f227f93`, no verdict changed but that of `branch-184328` in `continent-250k`. It was `undetermined`, and is now solved, at up to 1.96 pu, as the oracle's curve has it.

| Change | Its own gain |
|---|---|
| The span | The other areas' time falls to about a quarter, and the bytes to a fifth |
| Planned waypoints are corrected once, and not to a balance | A tenth, on a sample of `faults-65k` |
| Where the other areas have hardly felt the curve, the owner seeks roots off it alone | With the span, `branch-184328` takes 3 exchanges for 26 |
| A changed feeder's X-node travels as two directions, not as the whole Jacobian | None that the noise let show on `europe-13k`, though its checks no longer reduce the boundary again |
| The owner tests its links before the exchange, and drops the waypoints' factors | 1.35 GB for 1.61, for a whole process with a quarter of the list's hard outages |
| A failed span has only its own waypoints checked, not the whole plan again | A third of `areas-70k` takes 147 exchanges for 167 |
| One outage's points, links and branch test use spare threads | Not measured: the machine had none |
| A large area's trial read stops before least squares, and stores the state whole | 8% of a sample of `faults-65k`, nearly all in one outage |

## What failed, and wrong guesses

- **Leaving out the test of the start's branch** for a steep collapse with falling voltages. The guess was that a lower start always rises toward its turn. In 1,500 random networks 20 such starts were lower,
  and 6 of them had an ordinary root that only the search finds. Of 68 upper ones none had. It was taken back.
- **The planner's bend from the predictor's corrector,** which is free. It saved 5% on `faults-65k`, but more links failed, and `west-10k` took 151 exchanges for 141.
- **Another area's plants as told at the span's end,** joined with the equivalents of its start. The two are in different limit states, and sound spans failed.
- **Switching plants at the end of a planned step,** which spares a third of the planner's linearisations. It gained 4% on `faults-65k` and nothing on `strained-62k`.
  It is `experiments/hard-outages/switch-at-the-steps-end.patch`, on `0af040f`.
- **Deleting searches.** In those 1,500 networks, only the search past switchbacks and the trial of limit states found roots alone. But narrow-range network 2393 needs the way round a wide turn,
  and large networks and base cases rest on the relaxation and the central solver's attempts. So nothing was deleted.

## Not built

| Option | Why |
|---|---|
| A window of a few hundred buses for the owner's plan and links | Estimated at 73 ms for 85 in an area of 20,000 buses: its equivalent must be found for each outage, and three states and a link are still needed in full |
| Spans for only the distant areas, where the near ones feel the outage | It is the next step for `areas-70k`, most of whose outages are felt |

## The floor

The owner is now four fifths of `faults-65k`. A link may miss by 0.01 pu, so a curve needs about eight, and each takes six or seven passes over the whole area: a step, its switches, a
correction, the bend, and the link's two ends. No single part is over a tenth of the time. A further factor needs passes that are local in the owner's area, or fewer hard outages.
