# An agreed clock

> What does a replica with a wrong clock take for the time?

## The problem

A replica that was 45 s behind refused every fresh submission as being in the future, and gave an age of 0 for a solution up
to 45 s old. Its 400 made the clients stop.

## Options

| Option | Why not |
|---|---|
| Answer 503, so that clients move on | A program that talks to one replica still fails, a truly future time is retried for ever, and ages stay wrong. |
| Ask the siblings when a time looks like the future | It mends submissions, and no age. |
| The latest of all clocks | One clock that is an hour ahead makes every replica's ages an hour too old, and lets future times in. |
| The median of the center's clocks | Nothing for a center of one, or one whose time server is wrong. |
| The median of all clocks | A center that is 5 s ahead, clients and replicas alike, publishes today. It would be refused. |
| **The later of the two medians** | Built. |

The clock sits behind `Runtime::wall_time`, so no protocol code changed. Clients also try a sibling after such a refusal.

## Readings are intervals

The first sketch put the sender's time in the keepalive frame. A replica that wakes from a pause then reads, from all peers at
once, times that are as old as the pause. They outvote its right clock, it understates ages and it refuses submissions: a pause
would have made the very fault that this is to cure. So a reading answers a question, and places the peer's clock within the
round trip. The replica keeps its own time whenever that lies within the median interval, and otherwise takes the interval's
late end. A slow answer that agrees with a sharp earlier one does not blur it.

Intervals are kept against the monotonic clock, so a jump of the own wall clock is corrected with no delay. That clock stands
still in a suspended machine, so readings of peers that are no longer connected may make the time later and never earlier.

For the center's median, a sibling that was never heard counts as agreeing ([with the federation](../../bugs/runtime/absent-sibling-seconds-a-fast-clock.md)). Without that, a restarted replica that had so far
met only the sibling with the fast clock would take the later of the two.

## What it costs, and misses

Two frames of about 40 bytes for each reading: every 5 s with a sibling, and every minute with another center's replica.

A replica that starts with a wrong clock and has met nobody has only that clock. So has a federation where most clocks are wrong
alike. A center of one replica that is ahead is warned of and not corrected.
