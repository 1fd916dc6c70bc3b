# A standby DC line with swapped limits was published out of balance

`standby-dc-line-with-swapped-limits`. A model tester of the operator's tools found it.

**How it showed.** A line that the model had out of service had QMINF above QMAXF. A snapshot switched it in, and was
published with its bus 100 MVAr out of balance.

**Cause.** The reader judges a terminal's range only if the model uses it, and the check after a snapshot's readings
looked only at generators.

**Fix.** `find_contradiction` takes the whole grid with the snapshot applied, and judges DC terminals too. That also
covers a setpoint that only the snapshot gives.

**Test.** `DcLines.WithSwappedLimitsAreNotPutInUseByASnapshot`.
