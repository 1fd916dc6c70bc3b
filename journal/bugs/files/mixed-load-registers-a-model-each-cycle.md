# A mixed load registers a model in each cycle

> With `--watch`, a RAW load that has both a constant part and one that follows the voltage registers a new model
> whenever their ratio changes.

`mixed-load-registers-a-model-each-cycle`. Found by a model tester of the clients and connectors.

**How it showed.** A load had YP of 20 MW, and its PL drifted by 1 MW in each cycle. Three exports gave three models,
and models are never erased.

**Cause.** The parts become shares of their sum, and `FIELDS` in `snapshot.py` has no field for a share.

**Fix.** From protocol 9 on, a snapshot states the four shares. Splitting the load in three would have changed what lists
and forecasts name.

**Cost.** Such a RAW export is still loaded anew, and not updated in place.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`.
