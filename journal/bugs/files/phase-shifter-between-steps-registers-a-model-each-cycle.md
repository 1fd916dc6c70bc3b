# A phase shifter between its steps registers a model each cycle

`phase-shifter-between-steps-registers-a-model-each-cycle`. A model that tested 0.9.0 found it.

**How it showed.** Five RAW exports that differed only in such an angle got five models.

**Cause.** The present angle becomes a further step, and steps are equipment.

**Fix.** Open. Stating the rest as the branch's own angle would let it [settle past its last step](shunt-between-steps-settles-past-its-rating.md), as shunts did.
A branch's own angle and ratio are not all rest, so the shunts' flag cannot serve: a tap needs readings of its own for it.

**Test.** `tests/importer/test_positions_of_devices.py`, marked as open.
