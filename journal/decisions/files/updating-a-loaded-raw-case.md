# Updating a loaded RAW case

> How is a cycle's RAW export of 70,000 buses submitted within 12 s, when PowSyBl takes 13 s to load it?

## The problem

An export took 2.6 s at 10,000 buses and 23 s at 70,000. In a profile of the smaller one, loading was 56% of the time, fetching and converting PowSyBl's
tables 20%, and splitting the records in Python most of the rest.

| Option | Result |
|---|---|
| A second conversion, from PowerIO's tables | Not built. It would repeat the logic of nodes, taps and DC lines |
| Let PowSyBl load only the changed records | Not built. Buses and injections all change, and substations are named after the transformers |
| Patch the last model's tables | Not built. The rules for which units regulate would be written twice |
| **Set the changed readings in the loaded network, and convert that** | 0.8 s and 5.4 s |

Only listed fields may differ from the last export. Any other difference loads the file, so a field that was forgotten costs time and never an answer.
The benchmark's first cycle comes from another writer than its model, and shows that cost: 3.9 s and 22 s, on a machine with several times more work than cores.

| CPU time to read 10,000 buses, with new voltages, loads and outputs | Seconds |
|---|--:|
| Loading | 2.3 to 2.5 |
| Updating, with unchanged tables kept and each bus record split once | 1.3 |
| With fewer passes of Python's cycle collector | 1.15 |

## What went wrong

Switching is not only a reading. PowSyBl has a regulator watch its bus through any one element that is connected there when it loads. Opening that element
would leave the regulator blind, so such switching loads the file.

Comparing with fresh loads over random cycles showed one difference, in whether a unit that is off regulates. That was first taken for the same flaw. It changes no result.

## What still loads the file

Portugal's RAW form has regulators at most buses, so about half of its random switching cycles were loaded. A load with several voltage-dependent parts
changes its shares with each reading, and those are equipment.
