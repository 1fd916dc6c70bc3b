# A study closes a breaker in vain

> In CGMES and IIDM, devices behind an open breaker are imported as out of service. A study that closes the breaker
> leaves them off, and does not say so.

`study-closes-a-breaker-in-vain`. Found by a model tester of the clients and connectors.

**How it showed.** A study closed the breaker of a 100 MW load, and no flow changed. The export with that breaker closed
gave 100 MW more. A capacitor and a unit did the same.

**Cause.** `Devices.placed` in `cgmes/devices.py` gives status 0 to whatever is switched to no busbar or branch, though
the file has it in service and connected.

IIDM with nodes and breakers did the same, since PowSyBl's `connected` was taken as the status. The reverse was wrong
too: opening one converter's breaker in a study stopped the other's reactive power, which an export in that state keeps.

**Fix.** The rule moves from the importer to the center, which applies it to every state (`idle_devices.cpp`). The
importer marks the nodes that have no busbar or branch as `bay`, and states their devices as the file does.

**Options.** Status 1 alone would make each idle unit an island, and each idle load an alarm of dark load. A rule with no
column would silence that alarm in models that people wrote.

**Cost.** Such a model needs protocol 9. Before that, `--watch` sends the old form, which keeps the bug. If a study
closes the second converter of a line, the first stays the unit that the import made of it, so the line's outage leaves
its reactive power on. A machine that a study adds to a running plant has the whole plant's range.

**Test.** `tests/importer/test_idle_equipment.py`, and `test_switched_bays.py` beside it for each kind of device.
