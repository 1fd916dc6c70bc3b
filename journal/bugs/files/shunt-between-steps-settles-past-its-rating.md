# A shunt between two steps settles past its rating

`shunt-between-steps-settles-past-its-rating`. A model that tested 0.9.0 found it.

**How it showed.** A block of 100 MVAr that stood at 45 settled at 145 MVAr, and hid a low voltage.

**Cause.** What the file has beyond the nearest step is the shunt's fixed part, which stays when it steps.

**Fix.** A shunt may be `between_steps`: its own admittance then ends when it moves, by a round, a scheme, a study or a relief. In the rounds its stated place is
a step of its own, so it can go to either neighbour, and come back if it hunts.

Making the present value a row of the steps would register a model for each export. Dropping the own part of every shunt would break written models that
have a fixed part. Clamping the sum to the rating would leave a shunt at 55 of 100 unable to rise.

**Cost.** Imports of RAW files with switched shunts, and of CGMES with shunts, have a new column, and so are new models.

**Test.** `tests/importer/test_positions_of_devices.py`.
