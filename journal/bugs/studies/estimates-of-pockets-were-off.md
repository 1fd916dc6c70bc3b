# Estimates of pockets were off, with nothing changed

**How it showed.** A tester saw 0.024 pu in an estimate of a pocket, with unchanged readings. The script was lost, so we drew
120 pockets among two to four members, and compared 5,037 states of estimates with the solution's. There were three causes.

| Cause | Worst | Cure |
|---|---|---|
| An outsider that is fed by its flow takes its voltage from the model's at its near bus. An estimate starts from the last state by overwriting those. | 0.006 pu in the base case | Those buses keep the model's voltage |
| Under `--slack reference`, a stand-in with any unit was counted among the feeders, and so took their slack. With references in two pieces, the first took it, whichever had before. | 0.023 pu and 180 MW in the base case | A stand-in feeds only by the units that it has, and the piece that took the slack comes first |
| The stand-in's lines are idle in the base case, and its condensers have no limits. So it is wrong after a severe outage, and not only in a pocket. | 0.055 pu | See below |

**The third is the kind.** The rule for support doubted an outage only if a tie stood *lower* than in the latest solution, and only
after a change of readings. A stand-in that is too firm leaves the ties *higher*, so it vouched for itself. Yet the neighbours hold the true
state after the same outage. Now an outage is `undetermined` if what it does to a tie's voltage differs from what it did then by 0.01 pu,
in either direction, changed readings or not. It keeps its violations, but gives no state.

| Threshold | Pockets, of 5,037 states: worst error, and withheld | Random networks, unchanged: withheld |
|---|---|---|
| None | 0.055 pu, 80 | 0.28% |
| 0.005 pu | Under 0.006 pu, 181 | 1.09%, which three tests of what an estimate must give forbid |
| **0.01 pu** | Under 0.01 pu in 10,499 states of 239 pockets, 212 of those | 0.62% |

With loads times 1.02, 1.3, 2 and 3 the share that is withheld rose by under one point in the sample that was run to its end.

**The missed collapses.** [Eight of 77](advisory-misses-a-collapse-in-transit.md) were left on a record from which nothing else was withheld.
We ran that sample again through the product: 130 networks from 7300000, under each slack rule, with 407 collapses. One was `estimated`, and now none is.
We could not find the other seven. No rule at the ties can exclude one, so every view of an estimate now says that it may miss a collapse.

**Wrong guess.** We first compared an inherited tie outage with its owner's too. That may be a busbar's, and so rightly differs.

**Not built.** Lines that carry their base flow would make the stand-in exact to first order, and so withhold less. The Jacobian has
the angle for that: half the phase between `dS_i / d angle_j` and `dS_j / d angle_i`. Ties' flows are not compared, and were up to 5 MW off.

**Found on the way.** Once each island chose its idle units, an estimate failed as `no_equivalent` if only present centers' outsiders had the slack.

**Tests.** `tests/importer/test_estimates_of_random_pockets.py`, with the generator `random_pockets.py`, and `tests/study/test_estimates_of_random_networks.py`.
