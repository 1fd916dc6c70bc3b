# A pandapower tap at the star point was ignored

`pandapower-tap-at-the-star-point-is-ignored`. A model that tested 0.9.0 found it.

**How it showed.** A bus was at 1.020 pu for 0.949, as in pandapower's own power flow.

**Cause.** pandapower multiplies the step by a phasor of the missing angle, and takes the result for no tap.

**Fix.** A missing angle is 0, and an ideal shifter moves to the terminal, where it does the same. A branch with any parameter that is not
finite is refused by name.

**Test.** `tests/importer/test_pandapower.py`.
