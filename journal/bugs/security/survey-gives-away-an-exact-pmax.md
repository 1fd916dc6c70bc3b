# A survey gives away an exact PMAX

`survey-gives-away-an-exact-pmax`. Open, from the list of known bugs.

**How it shows.** An outage takes the reference bus, and two centers' largest units are equal. Their exact PMAX and their rows cross. So does the load of two equal parts of a split.

**Cause.** The largest unit replaces the reference, and the part with the most load survives, wherever the borders run. A survey asks for closer bounds until they part, and those of equal values never do.

**Considered, and not built.**

| Way | Why not |
|---|---|
| Stop at 1 in 64, and let the lower center win | The smaller unit or part can win, and the result depends on the borders. That trades a leak for a wrong answer. |
| Stop at eight digits, or send one more bit in each exchange | The test would pass or take longer, and a peer would know just as much. |
| Compare digests | Both sides need the key, and there are few enough likely sizes to try them all. |
| A private comparison, such as one on encrypted bits | It would cure the bug. But it is a new cryptographic protocol between peers, must add loads over several centers first, and must give the same answer when another replica takes over. That was judged unsafe to bring in without a review. |

**Test.** `tests/privacy/test_single_fields.py`, expected to fail.
