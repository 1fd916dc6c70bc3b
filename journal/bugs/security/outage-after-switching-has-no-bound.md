# An outage after switching had no bound

`outage-after-switching-has-no-bound`. It was left of [a model tester's find](studies-list-a-neighbours-units.md).

**How it showed.** With one of a plant's two lines opened, the other's outage moves the shared slack by a fifth. The
same study with any other change is refused.

**Cause.** Studies that only switch were exempt from the bound on outages.

**Tried.** Without the exemption, each branch of five public cases in two or three areas was opened in turn, with all
outages. Of 364 such studies that are done today, 5 then failed as `unbalanced`: one of `case30`, and two each of `case39`
and `case118`. So the cure refuses the study of a planned outage just where the next fault is worst.

**Narrowed first.** We had held that the asker cannot sweep. That was wrong: any change to a 0 or a 1 passed for switching,
so subsets of its loads and units gave it fine steps.

**Fix.** One rule for every study with changes. A base case past the bound fails as `unbalanced`. An outage past it is
`undetermined`, with no flows or findings, and `outages_beyond_bound` counts those. The other outages stand, so the five
studies above are no longer lost whole, and nor is any other study that one outage took too far. The exemption and its
flag are gone.

**Cost.** No cure keeps both promises: a study should equal publishing the same change, and the tie flows after that
outage are the leak. So the overloads of just that outage are not told, and it is never taken for secure. A study that
only switches is now solved twice if some outage passes the bound.

**Tests.** `tests/study/test_slack_bound.py`.
