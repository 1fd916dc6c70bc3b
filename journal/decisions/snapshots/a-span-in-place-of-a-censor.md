# A span in place of a censor

> How can a study move the shared slack, and yet not list a neighbour's units?

## The problem

Up to 0.9.0 the neighbours answered truly at any slack. The asker's replica then solved the study again without its changes,
up to three times, and withheld what lay over 1/16 beyond that. This leaked in three releases running. The censor saw only the
asker's own islands, took the asker's unpublished readings for a baseline, and had a rule for each way in which a solve can end.
The second solve also moved an order to another model, which [crashed all replicas](../../bugs/studies/relief-across-models-crashes-the-center.md).

## Options

| Design | Why not, or why |
|---|---|
| Three more rules for the censor | The fourth find would come. A dishonest replica still hears everything |
| The neighbour refuses each question beyond a bound | Searches overshoot on their way to sound states |
| **The neighbour drops its units' limits beyond a span, and names the final states that lie there** | Within the span the equations are the true ones. Beyond it they hold no secret, so there is nothing to censor, only something false to leave out |

## What the span follows from

The solution of the study's snapshot, or else the latest, and of that only the outages that the study has. So a study of one
outage decodes one stored state, and shows no more than that outage needs. The asker names the solution, since a delegate that
has yet to hear of it would otherwise have a narrower span than its siblings. That delegate declines, and the call goes to a sibling.

The plain span, up to the next unit's limit, still counts from 1/16. Counted from the published slack it would be wider, but
would tell a further unit to a factor of two, and twins that differ only in far limits would no longer answer alike.

A center's own forecast must widen its span, but it cannot know the others' PMAX. Dividing by its own alone would open a
14-center federation's span 14 times too far. It divides by its own times the number of centers. That was too little
after the loss of a large unit, where fewer are left to share, so for outages it counts one center less.

## Who checks a state

My first plan had the asker check its own states against spans that the neighbours declare. That repeats the find of the open tie: the
asker has no state in an island where it has no bus, and an outage's owner has none at the far end of a DC line. So each area checks its own
states, in two exchanges that a study had already: its response to the base, and its confirmation of the answers that were used.

An area whose ties are all open at their far ends solves itself as an untied island. Its units must be bounded all the same, while
those of a piece with no tie at all must not be, since its slack is nobody else's to move and may be anything.

## Shortfalls

With endless room there is never a shortfall, so one that a study finds is true: no unit in that island lacked a limit. But a study
must show the shortfalls that were published, and those leave no state that tells their island or direction.

| For a study with such an outage | |
|---|---|
| Call it `undetermined` | A study without changes would differ from its solution |
| Give the far units one common room with the true sum | Tells only the total, but the verdict would be wrong by the change in losses |
| Make the span endless | One shortfall anywhere would let a user list every unit, which 0.9.0 did not |
| **Keep the true limits, and still withhold states beyond the span** | Exact, and tells what 0.9.0 admitted: the total headroom |

## A base case that diverges

Its reason tells nothing any more, but beyond the span it is not shown either. Each area therefore declares how much more it
would export at the ends of its span, by its schedules. If that cannot balance the asker's change, the study is `unbalanced`.

## What it costs

- A look-ahead is `unbalanced` if one neighbour's forecast leaves over 1/16 to the slack and a third center has a unit near its limit.
- So is a study that cuts a neighbour off, if that one's units must then move by more than its span.
- So is any study of an unpublished snapshot, with or without changes, whose slack is that far from the latest solution's.
- Each delegate reads its part of a solution before it joins. No study is solved twice any more.

Three centers with 13,000 buses and 12,000 outages, on four cores of a busy machine, with 0.9.0 and the cure in turn. The new times include saving the order.

| A study of | 0.9.0 | With the span |
|---|---|---|
| One outage, median of seven | 0.220, 0.232, 0.244 s | 0.244, 0.265, 0.251 s |
| All outages | 2.69, 2.68, 2.69 s | 2.57, 2.87, 2.76 s |

## The test

`tests/study/test_limits_beyond_the_span.py` has twin snapshots that differ only in the neighbours' far limits. 0.9.0 told them apart at its 13th random study. With the
span, 2,000 gave the same answers: 1,138 done, 119 in part, 699 `unbalanced` and 44 `diverged`. My first twins were too alike, and 0.9.0 passed 120 studies of them.
One factor also differed with the cure, by exactly the flow's size: both ends of its line held 1 pu, so rounding chose which end was the worse.

## What was not needed, and what is left

Capability curves need no flattening: they are read at the scheduled output, which the slack does not move.

An automatic estimate is exempt for any snapshot after the latest solution, and not just once. Its attempts, and the centers that
may order it, have no count that a delegate could know. At first only the instant and the settled state of an outage were checked,
which [was wrong](../../bugs/studies/study-fires-a-scheme-on-false-flows.md).
