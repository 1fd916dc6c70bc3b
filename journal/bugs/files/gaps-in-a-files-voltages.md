# Missing voltages gave a tie to a non-member no flow

`wider-gap-in-an-sv-invents-a-flow` and `new-eq-without-an-sv-zeroes-a-tie`.

**How it showed.** A tie of 184 MW was published at 0 MW if the SV lacked both its ends, or if a new EQ came with no SV.

**Cause.** Both rules were CGMES's own, and each had an exemption. Other formats had no rule at all.

**The cure.** The reader, and not the CGMES export, remembers that a file has held a solution, and nothing resets that.
IIDM and pandapower note their unsolved buses as CGMES does. `lack_voltages` counts a tie as unknown if an end, or a
neighbour of its star point, has no voltage, and its island has a solved bus or a unit that makes power. A dark tie
carries nothing, whatever voltages its ends borrow.

**Weighed.** Refusing for any running unit would stop the feed for an idle unit in a dead pocket. Refusing files that
never had voltages would stop feeds that work today, so those keep their remark.

**What remains.** An importer that is restarted on an unsolved file may not know that earlier exports were solved.

**Tests.** `test_dark_outsiders.py`, `test_gaps_in_an_sv.py` and `test_solved_voltages_of_later_exports.py`, in
`tests/importer`. Gaps in pandapower's results have no test.
