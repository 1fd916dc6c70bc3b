# The closing audit of 0.7.0

> Does the oracle fault any verdict on networks that no version of the solver was tuned to?

[The first closing run](an-oracle-from-limit-to-limit.md#the-closing-run) was stopped half way, and the solver has changed much since.

## The ranges

Each row was committed before its run began. After a cure, the next run takes a new row.

| Run | 30,000 small | 3,000 `--narrow-ranges` | 200 `--more-buses 250` | 2,000 `--idle-buses 8000` | 5,000 base cases, `--other-cuts 3` |
|---|--:|--:|--:|--:|--:|
| 1 | 712,000,000 | 723,000,000 | 732,000,000 | 742,000,000 | 752,000,000 |
| 2 | 713,000,000 | 724,000,000 | 733,000,000 | 743,000,000 | 753,000,000 |
| 3 | 714,000,000 | 725,000,000 | 734,000,000 | 744,000,000 | 754,000,000 |

Each run also has the known seeds, the kept cases, `case300` at 1.03 times its load, and the hard outages of `west-10k`, `europe-13k` and `strained-62k`.
