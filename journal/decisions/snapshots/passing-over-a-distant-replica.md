# Passing over a distant replica

> Why did a minority on slow links cost more than a dead one, and how is a slow link told from a busy machine?

**Problem.** [The record](../testing/record-after-the-second-speed-work.md#a-minority-on-slow-links) had snapshots and studies end `late`
while a minority of replicas had 400 ms more to everybody. The same replicas, dead, cost a tenth of a second.

**Cause.** The guess was right that they kept their work, and there were two reasons. A slow replica was found silent, but any reply made it fit
again, however late. And late replies raise the allowance for overload, up to a sixteenth of the deadline, after which it was not even found silent.

## The rule

A replica gets work only while it replies about as soon as a majority of its center. A dead one never replies. A paused one is taken back at its first
reply in time, a round trip after it wakes. A slow one stays *distant*. Since the measure is the majority, a center that is slow as a whole keeps all its replicas,
and nothing changes in who counts as reachable or is blamed.

In the simulator, four centers of 3, 5, 1 and 3 replicas have a deadline of 8 s, and a calm snapshot takes 0.08 to 0.4 s. The slow replicas include the first combiner.
There are 15 scenes of 18 snapshots: three layouts, with delay both ways, outward, inward, only to other centers, or only to siblings.

| Largest median of a scene, slowest snapshot, in s; refusals | 100 ms | 400 ms | 1 s | 2 s |
|---|---|---|---|---|
| Before | 1.9, 2.9 | 3.3, 7.8 | 2.5, 9.9; 3 | 2.4, 9.6; 2 |
| Each replica passes over those that it finds distant | 1.2, 2.0 | 2.9, 3.9 | 2.4, 7.1 | 2.4, 9.9; 3 |
| **Also, one that two others find distant steps aside** | 0.4, 1.4 | 0.5, 2.5 | 0.4, 2.3 | 0.7, 3.2 |

In the first two rows a third of the submissions first went to a slow replica, which costs up to 0.5 s. The last row's clients avoid those.
It was measured before the allowance for queues below, and `SlowMinority` holds the final code to such bounds.

The first step alone cured delay to everybody, with at most 2.2 s. But where only some links were slow, siblings went on giving the replica batches, or other centers
went on asking it. It cannot see its own trouble, since all are equally far from it. So probes say it, and the replica then tells all, as a starved one does.
That also has a sibling conduct its clients' studies. The slowest snapshots that remain are the first, under delay only to other centers: it takes two slow round trips to know.

With real processes, the recorder's load and 400 ms, 11 snapshots under the fault took 0.3 to 2.2 s, and none was refused. With no fault they took 1.0 to 3.2 s.

A model tester then ran 13 kinds of slow minority for four minutes, before and after. Refusals fell from 3 to 0, and the slowest snapshot from 6.1 to 3.6 s, against 2.6 s with no fault.

## Studies gain little under load

In that run 49 of 185 studies with 40 s ended `late`, against 43 before the cure, and 7 of 93 with no fault. Studies compute only between snapshots, which were 0.4 s apart on four busy cores,
so their queue was already full. With no snapshots a study took 1.2 s, with the fault or without, and 1.9 s if it was ordered at a slow replica. **The queue is not cured.** The simulator shows what the fault adds, with that gap, a study each second, and three spells of 11 s:

| Of 46 studies: median, p90, in s; attempts begun again | As it is | A distant replica hands its studies on |
|---|---|---|
| No fault | 2.1, 2.8; 0 | The same |
| The minority paused | 2.6, 3.0; 0 | The same |
| 400 ms to everybody | 3.2, 6.1; 21 | 4.4, 6.5; 35 |
| Only to other centers | 3.3, 4.7; 14 | 2.5, 4.4; 1 |
| Only to siblings | 2.6, 4.5; 7 | 3.0, 4.3; 0 |

None was `late` there. A slow conductor goes on beside the sibling that has taken over, which was my guess for the further attempts. Ending its attempt
(`experiments/recovery/distant-conductor-hands-on.patch`) removed them in two scenes and added some in the third, in one run each. Why was not traced, and it was left out.

## What failed

**Overload looked like distance.** Three overload tests failed: at an eighth of a core the busy replica trails its idle siblings, its work moved, and messages doubled, from 5,500 to 11,000.
A reply now says how long its sender has lately stalled or queued, and both ends' shares are added to the margin. That run then sends 7,100.

| Not built | Why |
|---|---|
| Leaving a slow replica silent | A backup site that is always 100 ms away would be reported to all centers for ever, and count as absent when a sibling fails |
| The transport's round trip, which leaves out queues | It follows a longer route only after 2 to 5 s, and knows nothing of peers behind hubs |
| Not waiting for a distant sibling in any poll about studies | It may hold the only copy of an end that the asker can reach. Only a new order's confirmation does without it |

## Limits

- Under 80 ms, or half the majority's round trip, nothing moves. With 60 ms a snapshot took up to 2 s.
- A client of the slow replica itself waits for its round trips, and from 2 s gets 503.
- A center whose replicas share one machine is not judged while all peers are near. So a pause there costs what it did.
