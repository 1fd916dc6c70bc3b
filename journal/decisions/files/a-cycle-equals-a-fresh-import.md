# A cycle equals a fresh import

> Every export gives its own model and outage list, and what a restart needs is kept in the center's folder.

## The problem

Model testers found twenty bugs in `import --watch`. Most had one of two causes. Several files each guessed what cannot
have changed since the first export. And starting was a path of its own, which guessed the earlier state from the folder.

## The choice

| Option | Result |
|---|---|
| Load every export anew | Not taken. It costs 22 s for 70,000 buses, and would cure neither the lists nor the restarts |
| Keep the quick reader, but derive and compare the whole model and list each time | Taken |
| Rebuild the state from the folder at a restart | Kept for files that came meanwhile. The folder cannot say which were refused, and may have been tidied |
| Keep copies of the exports that later ones rest on | Taken. Copies of whole files need no format of their own |

The random test compares published results, since the older one compared models with the feed's own function and shared
its blind spots.

## What it costs

For ACTIVSg10k, in processor time over three runs:

| Step of each cycle | Seconds |
|---|--:|
| Setting all voltages of a RAW export | 0.09 to 0.11 |
| Working out the default list | 0.02 to 0.03 |
| Expanding a `.con` rule to 12,706 outages | 0.41 to 0.53 |

`bench.importing.speed` gave these medians in seconds, from arrival to saving. The two versions ran alternately on a
machine that was overloaded, so the ranges overlap and show only that the cost is a few tenths of a second at most.

| Export | Before | After | Worst before | Worst after |
|---|---|---|--:|--:|
| CGMES | 1.60, 1.84, 2.36 | 1.94, 2.20, 2.22 | 2.55 | 2.42 |
| IIDM | 1.69, 1.96, 2.04 | 1.85, 1.98, 2.08 | 2.66 | 2.35 |
| RAW | 0.93, 1.01, 1.09 | 0.94, 1.13, 1.42 | 4.65 | 4.90 |
