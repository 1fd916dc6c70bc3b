# A study closes a breaker in vain

> In CGMES and IIDM, devices behind an open breaker are imported as out of service. A study that closes the breaker
> leaves them off, and does not say so.

Open. Found by a model tester of the clients and connectors.

**How it showed.** A study closed the breaker of a 100 MW load, and no flow changed. The export with that breaker closed
gave 100 MW more. A capacitor and a unit did the same.

**Cause.** `Devices.placed` in `cgmes/devices.py` gives status 0 to whatever is switched to no busbar or branch, though
the file has it in service and connected.

**Test.** `tests/importer/test_idle_equipment.py`, marked with this name.

IIDM with nodes and breakers does the same, also for DC converters: `powsybl/devices.py` takes `connected` as the
status. Closing the breaker of a line works.
