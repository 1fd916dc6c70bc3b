# A plan never moved the setpoint of a plant at a reactive limit

`relief-skips-a-plant-at-its-reactive-limit`. A model that tested 0.9.0 found it.

**How it showed.** A bus was at 0.939 pu beside a plant that absorbed at QMIN, and no plan helped. A higher setpoint cured it.

**Cause.** Levers were picked once, among the controls with an effect, and a setpoint at a limit has none.

**Fix.** The twelve such plants that the voltage feels most are levers too. If leaving the limit helps, the lever counts from the
plant's present voltage, and acts as the reactive power that this would take. Otherwise it lies still until other moves release the plant.

**Cost.** Up to twelve more solves with the factors at hand, for a voltage's plan and for any plan that does not cure.

**Test.** `test_a_setpoint_takes_its_plant_off_a_reactive_limit` in `tests/study/test_what_plans_move.py`.
