# Ordinary pandapower equipment was refused

`ordinary-pandapower-equipment-is-refused`. A model that tested 0.9.0 found it.

**How it showed.** A backward DC line, a switch with an impedance, a shunt with a table or a unit with a curve each got the file refused.

**Cause.** Nobody had mapped them.

**Fix.** They become a line with exchanged ends, a branch in series, the step's admittance and a `curve`. Impedances that differ by
direction stay refused, and the manual says so.

**Test.** `tests/importer/test_pandapower.py`.
