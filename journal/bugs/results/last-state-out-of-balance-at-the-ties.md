# A collapse's last state was out of balance at the ties

Bug `last-state-out-of-balance-at-the-ties`, found by a model tester of the whole cluster, whose checker saw mismatches of 0.002 to 0.004 pu where 0.001 is promised.

**Cause.** A state counted as holding once Newton's method would move no voltage by 0.001 pu. Across a tie that stands for many times as much power. Of 582 collapses in long steps,
83 had a tie mismatch above 0.001 pu, and the worst 0.015.

**Fix.** The tie mismatch must be under 0.001 pu too. All 582 now are.

**Cost.** One more exchange in about five collapses: 59 for 53 in the 36 of `strained-62k`.

**Test.** `LastState.IsInBalanceAtTheTies`.
