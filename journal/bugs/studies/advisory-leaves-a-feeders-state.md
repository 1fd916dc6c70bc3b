# An estimate of a published feeder had another state

`advisory-leaves-a-feeders-state`, found by a model tester of the clients.

**How it showed.** Feeder 66 of `solve_study --feeders` is published with area-1 at 1.20 to 1.22 pu. An advisory study
of that same snapshot has 1.03 to 1.06 pu, and clears the violations. With branch 25 off, it fails as `diverged`, which
0.7.0 does not. Feeder 1057 has 1.12 pu for 1.00.

**Cause.** There were two, both in the stand-in. The published state solved the study each time, and was not kept.
In feeder 66 the absent plant holds its voltage behind a resistance, so the tie's stiffness is -0.44 pu. That was taken for
charging, the stand-in got no condenser, and no plant seemed to regulate. In feeder 1057 a resistive line joins two ties.
Its stand-in was limited to R = X, which left it nearly no admittance.

**Fix.** If the area holds a voltage and no tie is firm, the ties get condensers of the stiffness that they show. The line
to each tie's closest one keeps its conductance.

**What failed.** A token condenser of 0.0001 pu cured neither. The true stiffness alone cured only feeder 66.

**Result.** On 200 further feeders, with each center asking and each other absent, 3 of 422 studies had a voltage over
0.001 pu from the published one. Now none has. Feeder 66 with branch 25 off agrees too. The table of errors in
`docs/studies.md` was not measured again.

**Test.** `tests/study/test_estimates_of_feeders.py`.
