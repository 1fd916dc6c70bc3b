# Holding the model to the file

> CGMES is parsed into objects, from which the model is built. PowSyBl keeps the part that takes electrical conventions.

## The problem

Model testers found over forty ways in which a CGMES import published a plausible, wrong state. Nearly all had one cause: PowSyBl's reader
skips an object that lacks an attribute of its query, takes a default for what it misses, and has no place for some things at all. The
importer searched the text for the faults that were known. Agreement with PowSyBl could show none of this.

## Who reads what

| Option | Found | Chosen |
|---|---|---|
| Read PowSyBl's log | It mentioned 14 of 36 such faults, and warned on 23 of 24 public files | No |
| Restate the files for PowSyBl, and check its result against them | Not built. Statuses, limits, controls, converters and borders would all have been read twice, with the second reading winning | No |
| Read everything directly | Not built. Ratios, phase shifters' reactances and the pairing of DC poles follow conventions in which no fault was found | No |
| Build the model from the objects, with PowSyBl's transformers, tap tables, DC links and countries | Below | Yes |

So PowSyBl sees no steady state, and nothing of one export stays behind in it. Its topology went too: a terminal names its node, and
PowSyBl's merged levels and renumbered nodes were the cause of three faults.

The two importers were compared column by column on 26 archives of public CGMES models that both read, and on PowSyBl's own small test files.
No impedance or tap step differed away from a border. MicroGrid T2 and ReliCapGrid with its files for single borders were refused before,
and now import. The CGMES 3 test copy of Svedala is now refused, since it marks every line and load as out of service.

## The account

The objects remember which attributes were asked for. Any other attribute is on one list of harmless ones, or is named. Any object with a
terminal is of a known class, or is refused. A test changes each attribute of a rich file alone, in CGMES 2.4, CGMES 3 and IIDM. It showed
that a level whose base voltage is in no file took its neighbours' in silence, and that an unknown mode of a converter passed.
UCTE and pandapower have such a test too. It showed that a static generator's reactive limits were passed over. They now hold if the
file's options say so, and a unit beyond them is otherwise listed.

The account is by attribute, and not by object. An attribute that counts for one class passes unremarked on another.

## Borders

Points are ordinary nodes until one module cuts them. It has three forms: two halves joined exactly, one line as the tie, and a tie of no
impedance from a hidden node. Using the last form everywhere would have spared a new model when a tie opens at its point. But every tie
would have changed its name, and its outage would no longer have opened the neighbour's half.

Pairing by one name had to rename some points, and a model with a name that its charter lacks is silently an island. The running importer
reads the charter. A single import cannot, so it writes both names, and the center chooses when it registers the model.

## Cost

Seconds of processor time to read an export of 10,000 buses, on a busy machine:

| | Before | Now |
|---|--:|--:|
| CGMES with its equipment | 13.9 | 6.0 |
| A later SSH and SV | 1.3 | 1.0 |
| The same, if the SV must be parsed for injections or converters' losses | 1.3 | 1.7 |
| IIDM | 1.3 to 2.1 | 1.4 to 2.3 |

A changed TP has the terminals placed anew, also in a network with nodes. That was not timed.

With all checks of 0.8.0, the last two of three cycles took these times from the file to the snapshot's text. That is one run
on an overloaded machine.

| | 0.7.0 | 0.8.0 |
|---|--:|--:|
| CGMES | 1.1, 1.0 | 1.2, 1.3 |
| IIDM | 1.2, 1.9 | 2.1, 1.7 |
| RAW | 0.9, 0.8 | 1.7, 1.6 |

## The public files

All 24 import, and 17 publish. 0.7.0 publishes none of the other seven either. Two of those, PowSyBl's two substations, are now a
`shortfall` and not `diverged`, since their units are off as the files say. The comparison with PowSyBl gave the
[manual's table](../../../docs/validation.md#operators-files) again, which also says why the MicroGrids and Espheim have moved.

## Wrong guesses

- The file for PowSyBl first had all transformers in one voltage level. Every public file passed, and the benchmark's did not: a level may
  have only a thousand nodes.
- The parser first let a later value replace an earlier one. One of PowSyBl's test files gives four limits one identifier, and three vanished.
  Such a file is now refused.
- ReliCapGrid's present boundary sets imported, but with no ties. The account named the attribute by which they now give a point's node.
  That is read too, and a point without a node is refused. Nordic44 and Telemark-120 import and publish as they are distributed.
- Binary IIDM was taken to begin with its magic number. That lies inside a compressed stream.

## Two leads

Dynaflow's `TestIIDM_hvdc_HvdcPV_HvdcPTanPhi` ends as `diverged`, as it did in 0.7.0. Its stored state has two
line-commutated converters that make 270 and 170 MVAr. Such a converter can only draw reactive power, and is imported so.
With the signs turned by hand the case is published, so the reading was left as it is.

With `--area`, a branch that is rated at both ends keeps only the limits of the center's own. The others are the
neighbour's, and nobody judges them if that is no member. This was left as it is.
