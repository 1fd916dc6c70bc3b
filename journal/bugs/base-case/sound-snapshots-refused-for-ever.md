# Sound snapshots refused for ever

Bug `sound-snapshots-refused-for-ever`, found by a model tester of the solver.

In case1888rte, with a series capacitor as a tie, 14 ties opened and closed again. Every later snapshot was `diverged`.

A large network had only two starts. The last solution was too far away, and stayed the start after each refusal. The curve from no load
fails for this cut, at any load.

Every network now [tries the model's voltages](low-root-published-and-kept.md) before the last solution's curve, so what solved a first snapshot solves
it again. Three more changes are for models whose voltages are of no use, such as those with angles on references of their own:

- A relaxation from the flat voltages of no load. All areas step together in it, so no area's own fold can end it. It solves this cut
  with the areas' angles 40 degrees and more apart, in 91 exchanges.
- A large network ends with a central solver's five attempts, and a curve may take 56 exchanges in place of 28. Seed 81000074 needs 30.
- The curve from no load raises the DC terminals' setpoints too. It had left them at their full values.

A base case with no solution takes about twice as many exchanges to refuse.

Test: `ShockedPublicCase.ReturnsToItsFirstResults`.
