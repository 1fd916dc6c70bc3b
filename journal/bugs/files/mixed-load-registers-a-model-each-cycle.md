# A mixed load registers a model in each cycle

> With `--watch`, a RAW load that has both a constant part and one that follows the voltage registers a new model
> whenever their ratio changes.

Open. Found by a model tester of the clients and connectors.

**How it showed.** A load had YP of 20 MW, and its PL drifted by 1 MW in each cycle. Three exports gave three models,
and models are never erased.

**Cause.** The parts become shares of their sum, and `FIELDS` in `snapshot.py` has no field for a share.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, marked with this name.
