# A pocket was dark in a whole import

`whole-import-leaves-a-pocket-dark`. A model that tested 0.9.0 found it.

**How it showed.** A town of 100 MW that only an X-node fed was dark, unless it was imported with `--own`.

**Cause.** A whole import made each unpaired point a load, and only a tie can feed a pocket.

**Fix.** The writer of `--own` makes such a point a tie, also one without a public name, and `split` and `convert` take ties to non-members.

**Not done.** Other points of a whole network stay loads, since studies' snapshots name them so, and a point that regulates has a unit
there. So a part that only a later snapshot or study cuts off is still dark in a whole import.

**Test.** `tests/importer/test_sizes_of_outsiders.py`.
