# A wide allowance hid a wrong load

`wide-allowance-hides-a-wrong-load`, found by a model tester of the views.

**How it showed.** One voltmeter at 0 hid a doubled load, and a sound 1.04 pu hid 139 MW.

**Cause.** The cure of `neighbours-error-makes-a-sound-center-unbalanced` applied the worst meter's error to every bus,
and took any distance from 1 pu for an error in both directions.

**Fix.** A bus's own meter counts if it is credible. Other buses go by the meters' median error, the model's voltage,
and the distance from the range of 1 to 1.05 pu. Only what explains the imbalance's sign is allowed for. The warning
says when the allowance was used.

**Cost and limits.** Without a voltmeter, a wrong voltage and a wrong load look alike: the center is blamed within that
range, and excused outside it. Load that its own wrong breaker darkens still only `differs`.

**Test.** `tests/api/test_hidden_dangers.py`.
