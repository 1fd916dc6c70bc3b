# A drifting PMAX failed an advisory study

`advisory-fails-when-a-pmax-drifts`, found by a model tester of the views.

**How it showed.** With no reference unit running, a PMAX of 200.1 for 200 MW beside an absent 1,500 MW gave
`no_equivalent`.

**Cause.** `same_slack_unit` compared exact values, so it also told more than a survey does.

**Fix.** It compares the center's own answers to the finest survey, which are all that decides who takes the slack.

That left a PMAX that crosses a step, as from 200 to 203 MW. The equivalent is the same whether the absent unit has 201
or 1,500 MW, and the base case's survey was not stored.

**Second fix.** The combiner names in each rival's scope what the survey showed of its strongest rival, as
`rival_pmax_mw`. The scope is stored with the base state. A loser may then grow up to the least that the winner had, and
the winner may shrink down to the most that a loser had.

**Not chosen.** The first design named only the precision at which each center was last asked. Units within one power of
two are asked to 1 in 64, so 200 to 203 MW beside 240 MW would still have failed.

**Cost and limits.** Protocol 9 has one more field, only under `--slack reference` with no reference unit running. It
repeats a survey's answer, which any center sees in its turn as the combiner. A study still fails where the survey left
the order open, as when 200 becomes 260 MW beside a unit known only to have 256 to 4,096 MW.

**Test.** `tests/study/test_estimates_after_own_changes.py`, for a winner, a loser and a third center. It also demands the
refusal where the slack does move.
