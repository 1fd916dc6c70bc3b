# A nose in another area

> A strained snapshot waits for its longest hard outage. What were the longest curves doing, and how much of it can go?

## The problem

Between separate machines an exchange takes 45 ms, and most cores are idle. Of thirteen drawn strained studies of 62,000 buses, two were slow, and both for a few outages.
In study 990305 the longest took 450 exchanges. I logged every question, link and step of the 28 longest curves of six studies. The searches beyond a turn are left out of all counts here.

| Cause | Seen in | Exchanges |
|---|---|--:|
| An owner of 1,206 active buses with 95 ties took its island for a small one. It went from limit to limit through two neighbours of 25,000 buses | 990305 | Up to the budget of 300 |
| The nose lies in a neighbour. The owner found it by cutting the way in four, again and again | 990305, 990304 | 10 to 25 |
| Each point past that nose was corrected several times. Each time the neighbour sought its own nose for up to 0.7 s, or got lost and answered from the wrong limits | The same | 2 to 12 for each plan, and most of the CPU |
| Lockstep overshot a limit, went back, halved a scale that the limit had already made void, and did the same again | `busbar-87645` | 40 |
| Lockstep's last steps had old factors and updates, so the review found the near side to be the far one. All began again from 0.015 before the turn, with every area's exact Jacobian | `branch-47470`, `busbar-122353` | 25 to 30, and 12 MB |
| A waypoint lay within 0.001 of the nose, and its link was halved up to there. The chain was then cut back anyway | `branch-47472`, `branch-51417` | 6 to 45 |
| All areas had confirmed the turn, but a plant of the owner's might have eased before it. All went in lockstep through the owner's limits | `busbar-136358` | 20 |

## What changed, and what each gained

**A small owner.** An island with many plants is large, whoever owns the outage. That alone takes the longest curve of 990305 from 300 to 67.

An owner with few plants cannot know that, since no area tells its size. So lockstep counts the steps that other areas cut to under an eighth, and gives up at the thirteenth.
That changes only how the curve is followed, and not which searches are due. With the owner of 990305 made to count 20 plants, ten outages took 2,079 exchanges, and five were `undetermined`. They now take 467, and all have verdicts.

The rest was built in three groups, and measured on the 28 curves. The last row ran on one thread and the others on two, which can change a long curve by a dozen exchanges. CPU times vary by a third on the shared machine.

| After | Exchanges | The longest | MB | CPU-s |
|---|--:|--:|--:|--:|
| The small owner's rule | 972 | 79 | 93 | 102 |
| 1. An area's `nose` steers the next plan, and a lost area tells one too. A point past it is given up at once. The turn is sought beside the links. Lockstep goes back by half of the step that it really took | 695 | 94 | 78 | 51 |
| 2. Once a step has passed a turn, the areas that give way send exact Jacobians, and the next step aims by the secant. The owner's own lockstep may vouch for the way to a confirmed turn | 567 | 53 | 54 | 41 |
| 3. One move takes lockstep to 0.002 before the fold. States just before a nose are not linked. A turn that is far from the last state is sought again from nearer | 481 | 32 | 49 | 27 to 39 |

- The eight noses of 990305 fell from 30 to 79 exchanges to 14 to 22, and from 67 CPU-s to about 12. Group 1 gave nine tenths of that.
- The move before lockstep gains 42 exchanges by itself.
- Group 1 alone made three curves longer, since lockstep now began nearer the nose, where old factors mislead most. Group 2 mended those.

Nothing new decides a verdict. A fold only aims a plan. The turn is still two points of opposite sign that the review has renewed, and a leap to it takes the same test of limits as the secant's.

**The answers.** The hard outages of three studies kept their verdicts. Of the 38 longest of 990305, four that were `undetermined` are collapses. The oracle took three of its collapses, two of them among those, and found their margins within 0.001.
Among 13,171 padded cases, the oracle found one fault, as it had before. Five that were `undetermined` got verdicts, and two collapses became `undetermined`.
Both lie on a staircase of narrow turns, on which the search beyond the first now gets further, and so is left in doubt.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Counting every step that another area cut | Steps that are cut for their reach, in a lockstep that is in trouble, counted too. A small random network took 316 exchanges for under 200 |
| Taking the least fold that any waypoint met | A move to a boundary far off the curve ends too soon. It said 0.77 where states up to 0.885 were confirmed, and a curve took 57 exchanges for 24 |
| Going to lockstep when the approach or the search finds no turn | Two of 5,320 padded cases became `undetermined`, among 420 tiny plants. The next plan is now taken as it comes |
| Letting the move before lockstep correct itself without end | It wandered at the nose for 7 exchanges, and stopped past the turn. It now has two |
| Exact Jacobians after any step past a turn | An exact area stops at every limit. At a turn that a limit makes, that cost 6 to 10 exchanges and gained nothing |
| Letting lockstep's two sides lie as far apart as the secant's | 3 exchanges of 476, for a weaker proof. [The patch](../../../experiments/hard-outages/wide-turns-and-dips-in-four.patch) is for `b9ba2a69` |
| Cutting a link in four at its first dip | 38 solved outages of 990305 took 261 exchanges for 281, with 4% more bytes and CPU. The same patch |

I expected most from taking a step that an area cuts short in one exchange, not two. That area would answer from its limit, and the others lag. It was not built: after the above, a turn takes only a few such steps.

## What stands in the way

- **The owner cannot see the bus that gives way.** Its steps and corrections are measured by its own buses and the X-nodes, which move a seventh as far, or not at all. A smooth nose there still takes 10 to 15 exchanges of lockstep.
  One more coordinate from that area would cure it, but that is the voltage of a bus, which may not cross.
- **Dips toward a frail bus.** About half of the 317 hard outages of 990305 are solved, but take 8 to 10 exchanges and over half a CPU-second each. They are most of that study's work. The profile is flat: the neighbours' answers about links are 29%, and no kernel is over 10%.
- A plan that is lost on a flat curve goes on in the owner's lockstep, with two exchanges for each 0.06 of the outage. One outage of 990308 takes 20 so.
- An owner with few plants spends about 30 exchanges before it leaves lockstep, in each outage anew.
- `lockstep-at-noses-fills-the-cycle` is not cured. Its network is truly small, and its time goes to the searches beyond the turn.
- Passes over the boundary are not yet shared among an outage's waypoints and links.
