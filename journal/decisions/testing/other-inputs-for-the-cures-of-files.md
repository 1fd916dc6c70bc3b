# Other inputs for the cures of pockets, lists and RAW files

> Do those cures hold for inputs that their authors did not try, and do they cost any right answer?

A model that wrote none of the code tested commit a6243c0b as a user, beside release 0.8.0. Its networks had two to
seven buses. The references were a Newton power flow of its own in NumPy, and the same network imported whole.

## Finds

Each has a test in `tests/importer/test_pockets_and_fixed_plants.py`. Release 0.8.0 passes the first three.

| Bug | Input | Right | Given | Cause |
|---|---|---|---|---|
| `solar-outsider-feeds-a-pocket` | With `--area`, a study opens the only line to 50 MW of load, whose tie leads to a non-member's 5 MW solar farm | Dark, 50 MW lost | Live, none lost | Any tie that delivers power counts as an unlimited source |
| `reference-unit-leaves-a-pocket` | `--slack reference`, a swing unit with PT and PB of 0, an infeed of 50 MW from a non-member, and a line's outage | 0.943 pu | 0.970 pu | The grid counts as a pocket, so the infeed holds its voltage |
| `fixed-plant-ignores-its-qg` | A RAW unit on a bus of type 2 with QG, QT and QB of 5. A study or snapshot states a `qg` of -20 | -20 MVAr | 5 MVAr | The importer now has it regulate, between limits at the file's QG |
| `pocket-without-load-goes-dark` | A solar farm of 120 MW with no load, on two ties of 80 MVA to a non-member. The first is lost | The second is overloaded | The farm is dark | With no load to tell them apart, the lost tie's own hidden bus seems to become the main part |
| `dark-load-beside-a-solar-plant-shares` | `INCREASE BUS 2 LOAD BY 70 MW`, with one of two loads of 100 MW and a solar plant behind an open breaker | 170 MW | 135 MW | `cut_off_buses` takes any running unit for a source |

For the last two, 0.8.0 gave no answer: it refused the snapshot, and left the outage `undetermined`.

The first also shows with a non-member that has only load, and passes the center's own power from one tie to another. A
snapshot that opened the only line to both had 92 MW come out of that non-member. With `--watch`, the third does not show,
because each export states the limits too.

## What held

- A pocket between two non-members matched the power flow to 1e-5 pu under both kinds of slack, and `verify` passed. Studies split it
  into two live parts. Its MATPOWER exports were read, but not solved.
- Of fourteen `.con` outages with totals, shares and moves, thirteen gave what 0.8.0 gives. The other raises a bus's
  generation from 0, and now shares that equally.
- A converter whose line a study closes gave the results of the closed export, in the base case and three outages.
- Ratings followed XFRRAT and NXFRAT in four headings. Swing units with an IREG or with limits of 0 held their own bus.
- Exports with a gap at either end of a tie were refused. Twin ties in opposite orders paired by their ratings.
- In eight random loops of switches, listing them all moved no rated flow by more than 0.03 MW of 100.
- Of fifteen snapshots with numeric remarks, the two that the changelog warns of are newly refused. With the remarks in quotes, they are
  taken if some number in the file has a decimal point.
- Six solutions of 0.8.0 read the same after all replicas stopped and started with the new program: a dark pocket, a solar
  plant, a remote share, a loop of switches, a `.con` list and a lone converter. Every field was equal for the base case and each solved outage, and `verify` passed.

Only the converter came from CGMES. No IIDM, UCTE-DEF or pandapower file was tried.

## What was done about them

The first, second and fifth are cured. The importer gives a tie a voltage only where the far end has a unit that can carry an island. A flow
alone shows a live network only if the ties cover half of the part's need. A stated reference bus counts as a prime mover, and a plant that
follows the grid feeds no load's share. Nobody else has tested these cures.

The [third](../../bugs/files/fixed-plant-ignores-its-qg.md) and the [fourth](../../bugs/files/pockets-are-islands.md) were cured later.
