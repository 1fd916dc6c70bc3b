# Lockstep at doubtful noses fills the cycle

`lockstep-at-noses-fills-the-cycle`. Open. A model tester of the solver's fixes found it.

**How it shows.** `case6470rte` in two areas with 55 ties, at 1.09 times its load, has 37 collapses among 1,530 outages. The tester measured this on four cores of a busy machine:

| Program | Round trip | Published after | `collapse` | `undetermined` |
|---|--:|--:|--:|--:|
| b96e486 | 0 | 20 s | 37 | 0 |
| b96e486 | 40 ms | 23 s | 37 | 0 |
| b96e486 | 100 ms | 28 s | 21 | 16 |
| 52d0b08 | 100 ms | 3 to 5 s | 37 | 0 |
| 3433e12 | 100 ms | 4 s | 37 | 0 |

`case2383wp` at 1.175 times its load, in three areas 100 ms apart, left 35 and 41 outages `undetermined` in two runs. 52d0b08 leaves none, and solves 7 and 11 of those.

**A regression.** By the code it comes from 6ba2cd9, the fix of [wrong margins without series capacitors](margin-wrong-without-series-capacitors.md). That was not bisected.

**Cause,** read but not traced. `judge_nose` sends each flat or contested nose to lockstep. `can_afford_lockstep` weighs what one exchange costs, but not their number, the number
of noses or the time left. The cheap `test_nose` comes afterwards, when haste has ended the searches, so the nose that long steps found is dropped.

**No cure was tried.** The fix stays, because the bug that it cured was a wrong answer, and `undetermined` claims nothing. Testing the nose first would keep a verdict for when
lockstep is cut short, but with just the margin that the fix distrusts.

**Test.** `tests/bugs/test_lockstep_at_noses_fills_the_cycle.py`, expected to fail, as a race. It has only the 37 collapses, which just fit the cycle at 100 ms, so its round trip is 200 ms.
Three runs left 14, 15 and 22 `undetermined`. It passes with 52d0b08.
