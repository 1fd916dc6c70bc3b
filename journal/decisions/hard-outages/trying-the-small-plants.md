# Trying the small plants

> Among many plants with little range, how is a flat turn told from a collapse, without passing every handover?

## The problem

With 33 working plants of 0.1 MVAr in each area, 140 of 8,920 cases were `undetermined` (1.57%), where the same seeds unpadded had 27 of 8,643, and 23 in 0.8.0.
The run also refused a base case that the oracle solves, 1090140637. I logged the doubt that each of the 140 ended with:

| Doubt | Cases |
|---|--:|
| A flat turn, a lower start, no voltage held and over twelve plants | 78 |
| The budget ended among handovers, at about ten exchanges each | 71 |
| A way round stalled near its turn | 7 |
| None | 3 |

Some have two. With no doubt the oracle accepted all 140, but not seed 1125, for which the first was made.

**The wrong guess** was that tiny plants crowd the real ones out of the searches. It is the other way round. The trials of plants already took the widest first.
In the roots of 1125 and of that base case, the only plant that holds a voltage is a tiny one, and it was not among the twelve.

## The idea

Every ordinary root has a plant that holds its voltage. If each plant that could has been tried as that one, there is no root, and it does not matter how many handovers lie on the way.
So the trials lift both doubts, unless plants work against each other.

| Option | Result | |
|---|---|---|
| Try up to 40 plants of each area, by range | Solves 3 of the 140, 1125 and the base case | Not kept. The rank at which an area fails is its count of plants, which crosses only up to twelve |
| More exchanges for the handovers | Not run. A hundred take a thousand round trips | |
| Only the owner's plants | Not run. A base case has no owner, and a neighbour's plant is as likely | |
| **More rounds of twelve, those nearest to their setpoints at the trial that lacked least** | Solves the same five. 11 of 8,983 are `undetermined` (0.12%), with no fault | Kept |

The further rounds follow only if the last plant that an area tried could hold the whole island, which a large island's twelfth plant cannot. They need no new field.
They do show the tie flows for more of an area's plants than before, and `proto/README.md` says so.

## What failed

- The ties' mismatch as the lack. It is 0 when the plant is another area's, since that area's interior bears it.
- The lack after one step. A plant that holds its voltage nearby takes it up, and passes its own limit only in the next. Both measures gave false minima, and two of the three roots became collapses.
- Believing a lack of 0. A trial that led to no root showed one in base case 1005140040, and drew all later rounds away from the root. Such a trial is now passed over.
- **Trusting the rounds among 201 plants.** Twelve then span 0.002 pu, a false minimum ended the search, and 1090160061 `generator-1` became a false collapse.
  So among over 200 plants the rounds only find roots, and the doubts stay. They also stay if the way round was still coming forward at the end of its second budget.

## Cost

Only outages and base cases in which a small plant can hold the whole island take more rounds, of about twenty exchanges each. With the other cures of this audit, three snapshots each of `strained-62k` and `stitched-62k`
and one of `members-120` have the verdicts and the exchanges of `c495293e`.

## What is not shown

The rounds follow one minimum. On those 1,000 seeds, trying all plants solved one more base case (1090140669) and one more outage (1090140170 `branch-7`), which the rounds call a collapse.
The oracle finds neither root.
