# A DC line's losses vanished in later CGMES exports

`import --watch` gave an HVDC line its converters' losses in the first file only. From the second on, the inverter of an
80 MW line delivered 79.96 MW in place of 78.21, and a new model was registered for that. No release had the importer.

## How it was found

`fuzz/importer.py` compares a reader that has seen earlier exports with a fresh one. It was written for RAW. On CGMES it
failed for a mutation that had nothing to do with DC lines, and then for the sound file read twice.

## Cause

An update passed only the SSH to PowSyBl, in the belief that no state variable but an estimator's mismatch bears on the
flows. A converter's `poleLossP` does, and PowSyBl sets it to 0 where an update lacks it.

## Options

| Option | Result |
|---|---|
| Pass the SV's converters with the update | Right for whole exports, and taken. An export of the SSH alone would still be lossless |
| Keep the last SV's losses | Not built. They are in MW and so wrong at another flow, and the model would depend on what the reader had seen |
| Take the SSH's `ACDCConverter.p` at both ends | Taken where no SV states the losses. They may be mere starting values, so one end must be on its schedule |

Rounding the powers to the watt, so that both sources give one model, failed at once: they differ by less than that,
and still fell on either side of a step. A change of source now registers one more model, which is harmless.

## What else the comparison showed

675 exports of five networks were compared, each with one value of the SSH changed, or put back.

- PowSyBl's update throws for some exports that it can load, as when a transformer's second tap changer begins to
  regulate. That cost the snapshot. Such an export is now loaded anew.
- A terminal that was once open keeps the switch that PowSyBl made for it, closed, and in another row. The network is
  the same.
- A converter's negative voltage target leaves the earlier one in force, where a fresh reader holds no voltage. Neither
  is what such a file means, and that was left. It ended when [each steady state came to be read
  afresh](../../decisions/files/holding-the-model-to-the-file.md): such a converter keeps its Q, and is listed.
