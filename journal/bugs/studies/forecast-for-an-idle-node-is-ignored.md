# A forecast for an idle node is ignored

> If a UCTE node draws 0 MW in the snapshot, a forecast of its load is confirmed and has no effect.

`forecast-for-an-idle-node-is-ignored`. Found by a model tester of the clients and connectors.

**How it showed.** A node drew nothing in the last export. A forecast of 400 MW was confirmed, and the study showed no
flow, no overload and no caution. With 0.1 MW in the export, it showed the overload.

**Cause.** `keep_idle` in `idle.py` states such a load, or unit, with status 0. The forecast sets only its power.

**Fix.** An idle load stays in service at 0 MW. A unit cannot, since it would keep an island alive that a fresh import
has dark. So UCTE's nodes without a range are marked `by_output`, and the center runs their units only while they have
an output or regulate. Marking all nodes registered a model whenever a unit with a range came to 0 MW, since that runs on.
The same goes for the idle loads and units that an outage list names.

**Cost.** A UCTE model needs protocol 9. Before that, `--watch` sends the old form, and a forecast must state a unit's
status too.

**Test.** `tests/importer/test_idle_equipment.py`, and `test_switched_bays.py` beside it for a unit.
