# Two verdicts that the oracle disputed

Bug `verdicts-that-the-oracle-disputes`, found by the project's audit, in network 713017712. The oracle was right both times.

| Outage | Cause | Fix |
|---|---|---|
| `branch-24`, `connected` on the lower branch | It turns the sign of J₀, and not that of J. The five signs see that, but the fast path has only J | An outage is handed on if it leaves the magnitudes under 0.6 of the share of stiffness that it leaves the angles. Here that is 0.5 |
| `branch-36`, `shortfall` | Its whole curve lay within the headroom, on the lower branch. A search then met another root beyond the headroom | Such a root shows no shortfall once a chain has reached the whole outage |

Both are now `undetermined`, and the oracle has no state for either.

**Limits.** The first rule is a sign of that resonance, and no test of it. None of 5,700 outages of `west-10k` and `europe-13k` meets it. Areas with remote regulation leave it out, since a group that loses its path looks the same.

**Test.** `test_the_branch_and_the_headroom_are_judged_as_by_the_oracle`.
