# An idle namesake displaces a live tie

> With `--area`, if ties share a circuit identifier and one of lower impedance is added or left out, even an idle one, a
> live tie can become a fixed load, or every snapshot is refused.

`idle-namesake-displaces-a-live-tie`. Found by a model tester of the clients and connectors.

**How it showed.** Two ties of 0.2 and 0.3 pu shared an identifier. Once the exports also had an idle one of 0.1 pu,
they were published with 90 and 0 MW, for 54 and 36. The same happened at a founding where only one file had the idle
line. Where one owner deleted an idle line that the other kept, the snapshot was refused as a `tie_disagreement`.

**Cause.** `_names_by_impedance` in `own_area.py` names a boundary by the line's rank in this file, idle lines included.
The ranks shift, and nothing compares the impedances of the paired halves. `_favour_live_namesake` covers only a charter
with a single such tie.

**Fix.** A rank is now the half's reactance, which no other line shifts. `federate` pairs the nearest ranks that are
left, and a center matches its ties to the charter's in the same way, so owners need not agree to the digit. Ranking
only the live lines would have swapped names at each switching.

**Cost.** Those reactances are on the card, as a numbered tie's are. No release has written the former ranks.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`.
