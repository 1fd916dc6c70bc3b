# Estimates leaned on what a stand-in cannot know

`advisory-misses-a-hidden-limit` and `advisory-invents-a-collapse`. Their own entries have
[what was tried](advisory-misses-a-hidden-limit.md) [before](advisory-invents-a-collapse.md).

**Cause.** A stand-in has endless reactive power, and is right only near the base case. So it can hold a voltage that the
absent center would not, and can have a nose that the absent center has not. A fitted constant chose which noses to believe.

**Fix.** A new collapse stands only if its nose is local to the owner, and the constant is gone. An outage is
`undetermined` if it takes the voltage at a tie of an absent center below the lowest of any solved state of the latest
solution, by 0.005 pu or by 5 Mvar on the equivalent's slope. Only the tie's present owner has those states, so each
neighbour judges its own ties and sends the keys. We compare voltages because they are stored. The Mvar of each state
would take a solve of the area for each outage.

**Measured** against the published solution of the same readings, with each other center absent in turn and the slack
rules alternating. The asker's loads were scaled against the latest solution. Ordinary networks are those of
`solve_study --random` from 7100000 and 7101000: 62 networks and 383 studies.

| Of the outages that have a solution | Loads +2%, of 7,626 | Loads +30%, of 7,441 |
|---|---|---|
| False `collapse`, before and after | 7, 0 | 8, 0 |
| `undetermined`, before and after | 6.9%, 7.5% | 16.1%, 17.2% |

Those had no new collapse. So we drew 255 more, a part of them feeders, with 2 to 4 times the load, and kept the 67 studies
of 26 networks whose truth has one. They have 155 new collapses and 1,490 solved outages. The thresholds were chosen on these.

| Rule | Collapses `estimated` | Told | False | Solved, but `undetermined` |
|---|---|---|---|---|
| Before | 30 | 58 | 1 | 38 |
| Local noses; the asker's ties alone, where plants hold a voltage, 1 Mvar | 10 | 6 | 0 | 400 |
| The same with 5 Mvar, and a nose judged by the absent center's ties alone | 11 | 7 | 0 | 336 |
| Every neighbour's ties, where plants hold a voltage, 1 Mvar | 10 | 6 | 0 | 426 |
| Also ties with no plant behind them, 1 Mvar | 6 | 6 | 0 | 626 |
| The same with 5 Mvar | 7 | 6 | 0 | 611 |
| The same with 10 Mvar | 8 | 6 | 0 | 593 |
| 5 Mvar, but the 0.005 pu not counted in the base case | 9 | 6 | 0 | 541 |
| **Chosen:** every tie, 5 Mvar, and the third row's noses | 7 | 7 | 0 | 611 |

The rule for noses alone decides the columns "Told" and "False", and the rule for voltages the first.

**Which noses are local.** We first demanded that no tie at all move by 0.001 pu for the whole outage. That withheld the
plain collapse of a feeder that the absent center supplies over a short tie. Now only that center's ties count, and they
must move less than a hundredth as fast as the fastest voltage. That is the third row's rule, which told 7 and invented
none. The rows that tell 6 have the stricter one.

**Why 5 Mvar.** With 1, an ordinary cycle of a synthetic study of 60 outages lost three more estimates, and with 5 none.

**Wrong guess.** Eight of the first ten misses had a third center at the absent one's ties, so we expected the neighbours'
judgement to cure them. Alone it cured none of those, though it does cure a plant behind a third center, which a test
shows. Most of the gain came with the ties behind which no plant holds a voltage.

**Cost.** Nine in ten of the new collapses that were told are now `undetermined`, and under such stress so are two fifths
of the sound outages. An advisory study with changed readings takes three more round trips. Snapshots pay nothing.

**Left open** then, and [taken up later](advisory-misses-a-collapse-in-transit.md): seven are left, and most give way partly inside the absent area
while no tie's voltage is lower than was seen. We take the heavier transfer through that area for the cause, and have not
traced it. A bound on the angles between its ties was not tried. Nor was a second solve with stand-ins that have no
reactive reserve, which would double a study's time. No false `shortfall` showed in these runs.

**Tests.** `test_what_estimates_miss.py`, `test_collapses_that_estimates_invent.py` and
`test_estimates_of_random_networks.py` in `tests/study`.
