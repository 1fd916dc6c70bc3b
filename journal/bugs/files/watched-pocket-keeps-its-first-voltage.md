# A watched pocket kept the first file's voltage

`watched-pocket-keeps-its-first-voltage`. A model that tested 0.9.0 found it.

**How it showed.** A town at 370 kV was published at 404, without its violation.

**Cause.** At a boundary point no voltage was stated, so the solver took it from the model's start values.

**Fix.** Each export states the voltage of the points of a part that needs them. A range of 0 to 0 says that only the flow tells whether
they feed. Without voltages the importer lists those ties.

**Cost.** A CGMES feed reads its SV in each cycle once it has had such a part.

**Test.** `tests/importer/test_sizes_of_outsiders.py`.
