# An open line to an outsider raises an alarm

> With `--own`, a line to an unpaired boundary that is off, while the file keeps its injection, raises `dark_here`
> though all the center's buses are live.

`open-line-to-an-outsider-raises-an-alarm`. Found by a model tester of the clients and connectors.

**How it showed.** An IIDM dangling line was disconnected and kept its `p0`. The solution had the alarm `DE-ENERGISED
HERE: buses with 100.0 MW of load`.

**Cause.** `_add_tie` in `borders.py` keeps the injection whatever the line's status, and the hidden bus that bears it
counts as the center's. `_add_beyond` switches such a load off.

**Fix.** A tie states no power while nothing closed reaches its point.

**Test.** `tests/importer/test_idle_equipment.py`.
