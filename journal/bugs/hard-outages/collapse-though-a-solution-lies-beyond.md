# A verdict depended on the other outages in the list

Bug `collapse-though-a-solution-lies-beyond` (K19), from the project's own record of misses. A model showed it on real processes.
Its cure is also that of [`solvable-outage-left-undetermined`](solvable-outage-left-undetermined.md).

## How it showed

In the kept case 5016510, the loss of `generator-10` was solved if it was the only outage, and a `collapse` among all 34.

## The cause

The costly searches were rationed by the number of hard outages in the batch. With over 4, a small network made one brief attempt
beyond a nose and a modest one got no lockstep. With over 12, nothing was sought beyond a nose. The outages that got less still said `collapse`.

## The fix

The count is gone. What an outage gets depends on the size of its network alone. The work is held down by
[a bound for the snapshot](collapses-flood-the-links-of-a-small-network.md), and whatever that cuts short is `undetermined`.

I first meant to keep the full search for networks with a series capacitor, since the old comment said that without one a curve hardly ever goes on.
But in random networks without one, that search solved 19 of 79 outages whose curves had ended.

## Cost

Every collapse of a small network now takes the search's 64 exchanges or fewer, about 500 questions.

## Tests

`tests/solver/test_verdicts_of_hard_outages.py`. The kept case has lost its `may_collapse` line, so `Kept/RareNetwork` demands the solution too.
