# An outage after switching has no bound

`outage-after-switching-has-no-bound`. It was left of [a model tester's find](studies-list-a-neighbours-units.md). It is
open.

**How it showed.** With one of a plant's two lines opened, the other's outage moves the shared slack by a fifth. The
same study with any other change is refused.

**Cause.** Studies that only switch are exempt from the bound on outages.

**Tried.** Without the exemption, each branch of five public cases in two or three areas was opened in turn, with all
outages. Of 364 such studies that are done today, 5 then failed as `unbalanced`: one of `case30`, and two each of `case39`
and `case118`. So the cure refuses the study of a planned outage just where the next fault is worst.

**Why no cure keeps both promises.** A study must equal publishing the same change, and that gives the tie flows after
each outage. Those flows are the leak. To leave just that outage `undetermined` would hide its overloads as well.

**Narrowed.** We had held that the asker cannot sweep. That was wrong: any change to a 0 or a 1 passed for switching, so
subsets of its loads and units gave it fine steps. Now only the statuses of branches and switches are exempt. The cost is
that a study which switches a unit, a load or a shunt has the usual bound.

**Tests.** Two in `tests/study/test_slack_bound.py`, of which one is expected to fail.
