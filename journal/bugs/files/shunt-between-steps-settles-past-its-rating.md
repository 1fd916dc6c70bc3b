# A shunt between two steps settles past its rating

`shunt-between-steps-settles-past-its-rating`. A model that tested 0.9.0 found it.

**How it showed.** A block of 100 MVAr that stood at 45 settled at 145 MVAr, and hid a low voltage.

**Cause.** What the file has beyond the nearest step is the shunt's fixed part, which stays when it steps.

**Fix.** Open. Making the present value a step of its own would register a model for each export. The remainder needs a column
that holds at the present position alone. That would also serve `phase-shifter-between-steps-registers-a-model-each-cycle`.

**Test.** `tests/importer/test_positions_of_devices.py`, marked as open.
