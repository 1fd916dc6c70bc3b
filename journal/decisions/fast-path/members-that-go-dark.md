# Members that go dark

> Why did mild outages of small members take the general path?

## The problem

In one cold snapshot of `members-120`, 314 outages took the general path, and 277 of them ended solved. They cost twice the CPU time of all
batches, and each of their exchanges went to 120 centers. A trace gave the reason for every outage that the fast path hands on:

| Reason | `members-120` | `west-10k` |
|---|--:|--:|
| Not admitted | 193 | 1 |
| No plant of some area still holds a voltage | 33 | 1 |
| Weak, past a fold, stalled, or a voltage moved far | 58 | 5 |
| Too slow in its exchanges | 0 | 5 |
| The plants' test | 0 | 1 |

The count for `members-120` was read shortly before the run's end, so it falls short of 314. Three of the outages that were not admitted moved the reference. The others
cut off a whole member, or most of the owner's load, so that no area could vouch that the main part stays. I had expected faults of several elements to be
the cause. They were not: in a like count of `faults-65k`, 2 of 150 were not admitted, and nearly all others were near collapse.

## Options

| Option | Result |
|---|---|
| Each equivalent bounds its area's load | Not built. Loads may cross only when an outage needs them |
| The general path holds the survey, and hands the outage back as a batch of one | Not built. Each would still ask all centers two or three times |
| The batch holds the surveys, side by side, before its first exchange | Chosen. They ask few centers, and are those that the general path held |

The lanes could already darken any part of an area. An area that loses all its ties now trusts the owner's survey, so no field was added. It skips
the guard that one of its plants must hold a voltage, and the owner requires that another area which stays has one.

| `solve_study members-120 --snapshots 1` | Before | After |
|---|--:|--:|
| Hard outages that end solved | 277 | 61 |
| Their exchanges; MB | 1,376; 172 | 332; 37 |
| The batches' exchanges, with the surveys; MB | 383; 50 | 547; 53 |
| CPU-s of both, on a busy machine where runs differ by 15% | 89 to 95 | 65 |

No verdict changed there, nor among 37,000 outages of random networks, whose audit found no fault in an outage.

## What went wrong

- The first build changed nothing, and passed its audit for that reason: the owner's copies of the equivalents lacked `holds_voltage`. The count of hard outages showed it.
- Three test files made their hard outages by taking all of a center's ties. That center now has the reference bus too.

## Left

A member with one plant still hands on every outage that takes that plant to a limit, or trips it. To relax that, the owner must learn that some plant
of the island still holds a voltage.
