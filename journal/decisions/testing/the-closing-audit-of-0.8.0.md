# The closing audit of 0.8.0

> Does the oracle fault any verdict of the mended solver, on networks that it was not tuned to?

## The ranges

Each row was committed before its run began. After a cure, the next run takes a new row.

| Run | 30,000 small | 3,000 `--narrow-ranges` | 3,000 `--feeders` |
|---|--:|--:|--:|
| 1 | 911,000,000 | 921,000,000 | 110,000 |
| 2 | 912,000,000 | 922,000,000 | 120,000 |
| 3 | 913,000,000 | 923,000,000 | 130,000 |
| 4 | 914,000,000 | 924,000,000 | 140,000 |
