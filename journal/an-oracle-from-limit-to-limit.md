# An oracle from limit to limit

## The closing run

These ranges are named here before any audit has seen them.

| Networks | First seed | Count |
|---|--:|--:|
| Small, with islands and DC lines | 710,000,000 | 30,000 |
| `--narrow-ranges` | 720,000,000 | 3,000 |
| `--more-buses 250` | 730,000,000 | 200 |
| `--idle-buses 8000` | 740,000,000 | 2,000 |

After a cure in the check, the next ranges start 1,000,000 further on.
