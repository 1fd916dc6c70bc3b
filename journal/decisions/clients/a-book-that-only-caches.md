# A book that only caches

> The book of alarms had its own replication, its own judge and its own idea of an element. What replaces them?

## The problem

Models that tested 0.9.0 found 23 bugs in [the book](a-book-of-alarms.md), of which three lost confirmed acknowledgements and most showed a danger as safe. Each came from a second, weaker copy of something
that existed elsewhere. One design was built. The options beside it failed on paper, and have no numbers.

## Acknowledgements

| Option | Why not |
|---|---|
| Keep the inboxes, and take an entry only once the book has its snapshot | An entry meant something only in the book that admitted it, by that one's turns and first snapshots. The book of another history has others. |
| A sequence of notes for each replica, and a cursor for each in the book | A sibling can get a note before the one that precedes it, and a book with that cursor can prevail. A chain would stall on a note that was never confirmed. |
| `watch_notes`, with all notes in memory | Every start would read years of them. |
| **Notes that say what they cover, keyed by time** | |

A note has, for each alarm, the source that raised it last and the excess that was seen. A book takes it if its alarm has that raising, or one that is no newer than the list and no worse. So taking
it twice, early or late does no harm. The book lists the keys that it is done with in a window of 32 sources or 128 notes, and reads only the gaps between them.

A replica that is paused between admitting a call and saving its note could save it behind that window. So the call is answered by the *next* pass, which has synced again, and only if the note is in the
younger half of the window. That costs a round trip. The handover reads the notes themselves, so it has one even if no book took it.

## The rows are saved

Saving them only for estimates would have kept two ways to render a list, and a lost or expired solution would still have needed a fallback. With all rows in the book, a read needs no solution at all.

## One judge, and what it costs

`/alarms` doubts every outage that cuts anything off, which would hold the alarms of breaker faults for ever. The book therefore gives the judge what each outage cut off while it violated the alarm.
Rebuilding every such outage before an alarm *returns* would be exact, but nearly every fault darkens a bus, and a large area rebuilds 16 states for a snapshot. So only the worst is rebuilt for that,
and the others go by their counts. Before a voltage's alarm *ends*, all are rebuilt.

## Wrong guesses

- Ranking books by slot looked enough against a newer backup. With only estimates since the restore, the slots are equal.
- A turn that does not fit was first refused. But a book that loses a race numbers two sources the other way round, so it now falls back on the snapshot's first list.
- The conversion took the shown estimate's counts from `shown`. Release 0.9.0 had saved that before it counted. The test on that release's data showed it.
- The random shifts first required that all alarms end on a calm day. One did not: its outage had violated it while a spur was dark anyway, and in the normal state darkens that spur. The rule
  holds such an alarm, rightly, but it would have swallowed the next overload. A violation by that outage now raises it again, after which it can end.
- An alarm that had once been clear was raised by its next violation, even if it had been acknowledged in the deadband meanwhile. A record of clients under faults had one such case among 1,411
  acknowledgements. An acknowledgement now ends that memory.

## What it costs

`bench.many_alarms` on a synthetic study of four areas, 62,000 buses and 3,000 outages, with one replica in each center. It ran once, on four cores of a busy machine. Each row is the range of three snapshots.

| | Snapshot, s | Its CPU-s | The book after it, CPU-s | The replica, MiB |
|---|---|---|---|---|
| 268 alarms | 2.96 to 3.14 | 5.9 to 6.4 | 0.08 to 0.10 | 341 to 409 |
| 14,268 alarms, with ten notes of 1,000 bytes on 7,000 each | 3.00 to 3.18 | 6.6 to 6.9 | 0.29 to 0.31 | 443 to 445 |

The book is made after the publication, and takes 4.5% of that snapshot's CPU. Siblings would each write it too, which this leaves out.

The rebuilding was not timed. In an area of 25,000 elements or more it is at most 16 states after each solution, where 0.9.0 had 64. But it now also happens for alarms that have returned unacknowledged,
for as long as they stay in the deadband, and the first read after a solution waits for it.
