# A flow is taken only from voltages that balance

> Each export with a tie to a non-member is judged by itself, on its whole power and at the ends of those ties.

**The problem.** With `--area`, the flow to a non-member comes from two voltages. Diverged, flat and stale exports all had "some angle", and were
published with false flows. The importer had a real test of the balance, but ran it only at a first import, skipped buses with units, and was silent
when most buses failed.

**The rule.** P is judged at each bus without a reference unit, and Q at each without a regulating one. A file is no solution if over 40% of the
judged power is at buses that are off by more than 3% in P, or 15% in Q, of what passes through them. A tie's flow is also false if P is off so far at one of
its ends, or beside an end that cannot be judged. The only line to a bus is right if that bus balances, whatever the rest does.

| Option | Against |
|---|---|
| Count the buses that balance | In a flat file, every bus without a load does |
| The whole file alone | Stale voltages beside one changed load abroad pass: 252 MW for 50 |
| Q at the tie's ends too | A shunt or tap that the SSH and the SV state differently would stop the feed for a few MVAr |
| Skip buses with units | A file with a unit at each bus could never fail. They get a margin for their share of the slack, and refuse no tie alone |
| Remember that the feed once had voltages | A feed that never had them publishes false flows too |

A neighbour's equipment that the importer leaves out would unbalance its bus for good, so such buses are not judged. The same test gives a first
import's list of buses, which now names RealGrid's kind of contradiction: a compensator that is off in the SSH and on in the SV.

**What failed.** The first version judged dead islands and open lines too, whose voltages exports leave at any value, and allowed Q only 3%. It
refused about 40 of the importer's tests. Some were right to be refused, since their made-up voltages were no solution, and now have solved ones.

The options were reasoned, and the chosen one tried on six kinds of bad export in `tests/importer/test_unsolved_exports.py`.
