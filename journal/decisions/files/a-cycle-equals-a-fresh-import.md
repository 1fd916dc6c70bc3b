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
