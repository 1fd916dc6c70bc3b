# Importing operators' files

> Which readers, and what do they misread?

**Partly superseded** by [Holding the model to the file](holding-the-model-to-the-file.md), for CGMES and for borders.

## The problem

Tieline read only MATPOWER, and no control room keeps that. Founding four operators from their CGMES files had taken a converter of
150 lines and reconciling by hand.

## Which readers

| Option | Found | Chosen |
|---|---|---|
| PowSyBl for all that it reads | One conversion serves CGMES, IIDM, UCTE and RAW. It updates a loaded CGMES network | Yes |
| VeraGridEngine for RAW 34 and 36 | Brings about 90 packages, among them OpenCV, numba and a compiler | No |
| PowerIO for RAW 34, RAWX and `.con` | One wheel of 42 MB. It has no revision 36, and takes 0 for a unit's omitted limits | Yes |
| RAW 36 cut down to 35 | 15 lines: five sections and a few trailing fields go | Yes |
| PowerIO for all RAW | It parses Texas in 0.06 s, where PowSyBl takes 0.4 s. It would need a second conversion, with nodes, taps and DC lines | Not built. It is the way to RAW's speed target |
| pandapower through PowSyBl's converter or PowerIO | The first has no three-winding transformers, wards or line switches. The second dropped `switch`, `trafo3w`, `xward` and `impedance` | No: pandapower itself gives the branches |

The packages go into a plain folder beside the program, and not a virtual environment, since that can be packed and moved. It is 615 MB,
so it is a package of its own.

## Wrong guess: that a well-kept reader reads rightly

The first version agreed with PowSyBl's solution to 5e-7 pu, which showed only that both used the same reader. Cases written from
PSS/E's rules, and the files' own stored voltages, showed these:

| PowSyBl 1.18 | Out by |
|---|---|
| Adds a load's YQ, which is capacitive when positive | 0.12 pu in WECC 240. With PSS/E's sign, 184 of its 188 load and transit buses balance, and the other four by a round 500 MW and 100 MVAr |
| Keeps one of several parallel lines with one circuit identifier | 539 of Texas's 3,206 branches, and 0.17 pu |
| Moves BINIT to the nearest step | 21 MVAr in Illinois 200 |
| Drops a line whose J is negative, and any record at an unknown bus or with a repeated identifier | 0.08 to 0.12 pu in six buses |
| Takes a VSC line's direction from the wrong converter | 0.10 pu |
| Takes 0 for both P and Q if an SSH lacks one, reads `Switch.open` of `1` as closed, and drops converters that it cannot place | |

Mending each record would leave the next such case silent. So records are also counted against the model, in RAW and CGMES, and a
file's stored voltages are balanced against it. The balance only lists buses, since of the public files Portugal, Espheim, SmallGrid and
WECC have stale voltages here and there. Its first version also listed every open line end, whose voltage no file has. The count's first version refused
WECC for two shunts of 0 MVAr.

Two mistakes were the importer's own. A line between unlike nominal voltages became a tap of 36 with vast shunts, which is the same
two-port and was refused; now the form with the smaller shunts is taken. A CGMES inverter's power factor is negative, which turned its 104 MVAr round.

## A cycle

A model is built anew from each export and compared with the registered one, column by column. A difference in a column that a snapshot can
state goes into the snapshot, and any other makes a new model. So no list of "changes that need a model" can be incomplete.

| At 10,000 buses, on a busy machine | Seconds |
|---|--:|
| Loading the CGMES files anew | 13 |
| Updating with SSH and SV | 2.0 |
| With the SSH alone | 0.5 to 1.3 |
| Without the terminals that are still connected | 0.26 to 0.4 |
| With an empty SSH, the floor | 0.18 |
| The model from PowSyBl's tables, besides | 0.8 |

Sending only the changed objects would approach the floor, but PowSyBl combines several objects into one setting, so it was not risked. On three operators' files, 18
updates with random switches and terminals gave the same states as fresh loads.

Under `--hold-controls` a load's constant current first became the tangent at the solved voltage. Its shares then changed in each cycle, and with them the
model. Now the shares are those of the tangent at 1 pu, and only the load's size follows the solution.

## Outages

A center's list first gave elements by number, as a study's does. One that an operator had pruned then took other elements after the next new line, and
without `--outages` it was overwritten. Now it has names, the running importer refuses numbers, and it moves aside what it did not write.

An outage could keep its element's name and take all that protection clears, or be listed twice. It is listed twice, where the two differ: a
name then means the same in a default list, a user's list and another tool. That adds 24 outages to Espheim's 233, and 79 to Svedala's 191.

## ReliCapGrid

Its four operators found a federation with 12 ties from their own files, and publish under `--no-q-limits`. With the limits the base case is refused. PowSyBl
converges, but with seven units at the wrong limit and up to 1.30 pu. Eight searches that switched one plant at a time, with PowSyBl as the solver, found no legal
state for the four together or for Svedala alone. That does not show that there is none. With one unit's QMIN at -400 for -200, Svedala agrees on all 43 binding outages.
