# A converter outlives the line that a study closed

`closed-converter-outlives-its-line`. It is what the fix of `study-closes-a-breaker-in-vain` left, and the model that
wrote that fix noted it.

**How it showed.** If a study closed the breaker of a DC line's second converter, that line's outage left the first
converter's reactive power on.

**Cause.** The import makes a unit of a converter that runs alone, and the unit was no part of the line. The terminal's
setpoint was cleared, so that the two would not both give it.

**Fix.** The terminal keeps its setpoint, and the unit names its line in the new column `dc_line`. It is off while the
line runs. That also covers a line that a study starts by its `status`, where both would have given the reactive power.
Older models lack the column, so their stored solutions need no rule.

**What failed, or was not built.**

- Leaving the unit out, so that `stop_line` in `idle_devices.cpp` ran the converter. The study of an IIDM converter's bay
  in `test_switched_bays.py` then failed with `bad optional access`. Probably `stop_line` moves a terminal to another
  bus, while `select` in `selection.cpp` goes by the model's buses.
- Pairing the unit and the terminal by their bus alone. The two poles of a link share a bus, and one may run without
  the other.
- The terminal's column `unit`. Six places read it as a unit that has the end's real power too.

**Between centers: `converter-outlives-a-line-between-centers`.** A center does not know, when it reads its snapshot, whether a line
to another center runs. At first the unit kept the reactive power there, and was lost only by its own outage. Giving it its terminal's
`link` would lose it with the line, but also stop it when the base case finds the line dead, which is when it must run. Now both are on until the
island's scope is known. That stops the terminal of a dead line, as before, and otherwise the unit. Nothing new crosses.

**Test.** `tests/importer/test_rare_states.py`.
