# A plan that set off a scheme was called a cure

`plan-sets-off-a-scheme`. A model that tested relief from outside found it, before any release had it.

**How it showed.** With settling on, a plan cured an overload in the instant stage, and took another line past a scheme's trigger. Once settled, the same
outage then loaded the relieved line with 210 of 140 MVA in place of 158, or lost 10 MW of load. The answer said `cured`.

**Cause.** A trial was judged in the base case and the relieved stage alone, and only by limits.

**Fix.** The other stage is a third state of the search. Its limits are guarded, and its new violations are listed. A trial is given up if either stage loses
more load or has no solution, or if the element is worse in the other. The search then halves the way to that trial, and `plan.setback` says why. It costs one more rebuilt
state in each trial.

**Test.** `tests/study/test_reliefs_and_stages.py`.
