# A forecast for an idle node is ignored

> If a UCTE node draws 0 MW in the snapshot, a forecast of its load is confirmed and has no effect.

Open. Found by a model tester of the clients and connectors.

**How it showed.** A node drew nothing in the last export. A forecast of 400 MW was confirmed, and the study showed no
flow, no overload and no caution. With 0.1 MW in the export, it showed the overload.

**Cause.** `keep_idle` in `idle.py` states such a load, or unit, with status 0. The forecast sets only its power.

**Test.** `tests/importer/test_idle_equipment.py`, marked with this name.
