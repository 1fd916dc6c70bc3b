# Fewer sweeps for each outage

> What spares the other areas their sweeps?

## The problem

Every exchange makes all 13 other areas sweep their networks, twice on average. Started cold, the outages of
`stitched-62k` need 2.2 exchanges each, so the other areas do 4.4 times the least work that the invariant allows. A
third of the outages, those that need three exchanges or more, cause about half of it.

Work is counted here in millions of buses swept by a group of 16 lanes, at the areas that do not own the outage, with a
narrow group as two thirds. Unlike time, that does not depend on the machine's load. The least possible is 11.6.

## Options

| | Work | Exchanges of the slowest outage | Kept |
|---|---|---|---|
| Cold, batches in list order | 59.8 | 8 | |
| Start from the last snapshot's correction | 47.7 | 6 | Yes |
| Also sort outages by size before batching | 45.2 | 6 | Yes |
| Drafts, stopping below a residual of 0.1 pu | 43.9 | 11 | No |
| Drafts, below 0.01 pu | 40.5 | 8 | No |
| Drafts, below 0.01 pu, only after very large mismatches | 41.2 | 6 | No |

A *draft* is an exchange that the owner expects to fail. The area stops after one sweep, and corrects its flows to first
order with the forward solve that it has done anyway. The prediction is good: after a mismatch above 0.003 pu, nine in
ten next exchanges fail too. But rough answers slow the outer iteration, and the slowest outage sets the latency across
a wide-area network. The variant that does no harm saves under 5% of a snapshot's CPU, for a third kind of answer in the
protocol. It is `experiments/lanes/drafts.patch`, against 8efbb9f. Letting the owner stop early in a draft saved
nothing, because it needed the iterations later.

## What I got wrong

I expected the last correction to bring nearly every outage down to one exchange. It did so for half of them. About 570
still start with a mismatch near 0.02 pu, with or without reactive limits, so it is not switching, and not curvature,
which the memory does cover. My reading is the slack: many units sit at PMAX, so the response to it has a kink at zero,
and the base case's slack moves from one side to the other as the snapshots drift. I did not prove that.

## Not built

- **Keeping an area's voltages between exchanges**, with one sweep in each. I estimate a third of the work. It needs
  about 800 MB, and a batch would have to stay with one replica of each area.
- **Not asking areas again whose boundary has barely moved.** The slack is global, so it applies only after small
  mismatches: about 5%.

## The slack's kink

The reading above was right. With every unit given unlimited headroom, as a test, a drifted snapshot's questions and
answers fell from 17.2 MB to 13.9, and those of the worst one from 21.0 to 16.3. The base case's slack is about -3e-4,
and a lost unit moves it by as much, so most generator and islanding outages cross zero.

| Option | |
|---|---|
| The area's flows at many values of the slack | Not built. It publishes the area's headroom curve. |
| One secant slope in place of the tangent | Not built. It would spoil the first guess of the many small outages. |
| **A second slope, for the other side of zero** | 13.9 and 15.6 MB: all that the test promised. It is the column that the area publishes anyway whenever the base slack changes sign. |

The owner solves the resulting scalar equation exactly inside each step, and the other areas use it in their first.
Outages that needed a second exchange fell from 2,050 to 1,460 in that snapshot, and a third from 780 to 470.

## Batches by reach

Every batch had a few slow outages, and each kept asking 13 areas about a nearly empty group. Batches must depend on the
model alone, so they cannot follow the last snapshot. They are now sorted by the flow that is lost, times 0.6 for each
line between it and a tie, with a radial line counted in full, like a unit. A DC solve would rank better, but its
rounding differs between processors, and siblings must agree on every batch.

| Mean of three drifted snapshots | Exchanges of all batches | Million buses evaluated by other areas, wide and narrow groups |
|---|---|---|
| Flow alone, with radial lines ranked like units | 168 | 32.8 and 10.9 |
| Fading by 0.8, 0.6, 0.4 for each line | 154, 152, 152 | 32.8 and 9.0 |
| **0.6, in batches of 64 and then 128, with no short remainder** | 130 | 32.1 and 9.2 |
| 0.6, in batches of 96 up to 256 | 113 | 32.1 and 7.8 |

The last would make one thread's job as long as the whole phase on 32 cores. Within a batch, grouping by the iterations
that an outage took in the last snapshot cut the owners' evaluations from 10.5 million to 8.8.

## What else failed

What is left of the slow outages is reactive limits in other areas: without limits, 12 outages need a third exchange,
and with them 660. Which plants are near a limit changes with every snapshot, so memory helps little.

| Idea | Result |
|---|---|
| Remembering Anderson's secants (`experiments/lanes/remembered-secants.patch`, against 4845161) | Better in one snapshot and worse in the next: 151 and 190 exchanges against 154 and 175. |
| Scaling the remembered correction by the outage's size, or its square | 14.8 MB against 14.5. |
| Equivalents with 7 bits below the median in place of 5 | 60 fewer second exchanges of 1,390, for 0.9 MB more. |

## An owner's voltages between exchanges

They are 16 bytes for each bus and outage under way. I took them for a third of the memory with 96,621 outages. They are
now kept only for groups in which some tie flow has changed by 0.1 pu. Any other outage that needs a second exchange starts
again from the base solution. On every twelfth outage of that list the voltages kept fell from 3.8 million buses to 1.6,
for 3% more evaluations at the owners.

The 42 processes, on five cores, fell only from 10.4 GB to 9.9, with larger batches than before. Followed through a first
snapshot, they start at 1.3 GB, reach 6.4 GB during the outages, with six batches under way at each replica, and 9.2 GB
while 14 of them seal. The heap is never trimmed, and the sealing replicas change.
