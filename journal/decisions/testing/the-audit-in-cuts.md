# The audit in cuts

> Do strained public cases and imported files get one verdict wherever the borders run?

## The ranges

Each row was committed before its run began. Seeds under 1,000 were for trying the audit itself.

| Run | Solver | `small` | `medium` | `large` | Imported |
|---|---|--:|--:|--:|--:|
| 0 | Before the cures | 73,000,000 | 73,010,000 | 73,020,000 | 73,030,000 |
| 1 | With the first cures | 73,100,000 | 73,110,000 | 73,120,000 | 73,130,000 |
| 2 | With the short steps too | 73,200,000 | 73,210,000 | 73,220,000 | 73,230,000 |
| 3 | With the long moves too | 73,300,000 | 73,310,000 | 73,320,000 | 73,330,000 |
| 4 | Once searches that only propose left a verdict alone | 73,400,000 | | | |
