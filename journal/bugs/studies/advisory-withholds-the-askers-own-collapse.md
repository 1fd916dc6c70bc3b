# An advisory study withheld the asker's own collapse

`advisory-withholds-the-askers-own-collapse`, found by a model tester of the views.

**How it showed.** After the asker opened an inner line, a real collapse was `undetermined`.

**Cause.** A guard added for 0.8.0 took equal tie flows to mean that nothing had changed.

**Fix.** The asker's model and readings must also be those of the last solution, to 0.1%.

**Cost and limits.** A present neighbour's change that moves no tie still leaves a new collapse `undetermined`.

**Test.** `tests/study/test_estimates_and_the_last_solution.py`.
