# Named models

> How do names, switches and limits in amperes reach a solver of buses, and at what cost?

## The problem

A stored model was rows of doubles, and a replica read only MATPOWER text. So the worst violation read "branch 100012", a split
busbar needed a new model, and limits in amperes had to be given in MVA. On a real Portuguese model that last change lists 30
false overloads beside 50 true ones. Switches written as branches of no impedance made a snapshot about ten times slower.

## The text form

Only the last of these was built. The others were weighed on paper.

| Option | For | Against |
|---|---|---|
| Further tables in a MATPOWER file | One file, which other programs open | With nodes in `mpc.bus` they would solve a network in pieces, without a word. With merged buses there, loads stand twice |
| Protobuf's text or JSON form | No parser to write | Every row repeats its field names, and no spreadsheet opens it |
| CSV tables under headings | pandas writes it, people read it, and the snapshots' tokeniser and number rules serve | A reader of 250 lines |

A study keeps a MATPOWER view beside the model, for other programs. Two files invite an edit to the wrong one. Comparing the view
with a fresh one would refuse old studies whenever the writer changes, so the view carries a digest of itself.

`grid/model/schema.cpp` lists each column once, with its default and range. The reader, the writer, the stored form, the split and the
comparison of two models walk that list. A case of 700,000 nodes and 630,000 switches, each named by a UUID (107 MB), is read and
validated in 1.3 s of CPU time and 470 MB. Its 70,000 buses as MATPOWER text take 0.2 s.

Of 44 ways in which people save or type such a file, 24 read the same, and none read differently. The other 20 changed a keyword or
added bytes, and were refused. Those with a damaged first row had fallen through to the MATLAB reader, whose message was of no use.

## Versions

A MATPOWER case is still stored in the old bytes, since the version is their digest. But `bus_name` used to be passed over, so the
same file would now give a second version, and every client that names none would be refused. Leaving names out of the digest would
let two different blobs have one name. Instead a registration looks for the model without its names first, and keeps that.

## Switches

The solver's pattern, schedule and warm start belong to a model of buses. So a named model has one such solver for each way of
joining its nodes, made from the model's own values, and keeps the last three. All share one plan of batches, since siblings must
agree on those before they have opened a snapshot. The rest is done afresh at each snapshot: a copy of the tables, a union-find
and the sums. A cache of the merge was planned, and not built, since the cost is lost in the noise below.

An outage cannot change the pattern. A switch that one opens stays a branch, and a load or shunt that one takes gets such a branch and
a hidden bus. Two things followed that were not foreseen. A bus then has several voltage violations, which the answer folds into one.
And a unit that regulates the busbar behind such a switch has become remote regulation, which is refused.

The constant-impedance part of a load first went into the bus's shunt and nowhere else. That gives the right flows, but half of the WECC
case's load would have been missing from every figure of lost load.

## Boundaries

An owner's file has only an X-node's name. A tie needs a number, a peer, an end and one nominal voltage.

| Option | Why not |
|---|---|
| A hash of the name as the number, and peers found at run time | An area must know whether a boundary has a partner before it builds its equations, and 380 against 400 kV needs a rule that both apply |
| The importer settles them from the others' cards | Every program that registers a model would need the cards |

So `federate` writes the pairs into the charter, and a replica applies them at registration. The stored model is then whole, and old
results do not depend on a later charter. The price is that a new boundary tie needs an amendment.

## Limits

A rating is one number for a line. A limit at an end is a further threshold, and its violation has an index past the lines' own, so
nothing stored changed. The lanes screen a line by the voltage across it, which bounds the current and so all three units. The linear
bound needed no new term: a current grows by exp(a) where a power grows by exp(2a), and active power by no more than apparent.

The test sets limits 0.3 to 6% above the base flows, and works out every outage's flows anew from its voltages. It fails if the bound
ignores these limits, if it takes those in amperes as 10% higher, or if the screen takes them as three times as high.

## Cost

70,000 buses and 3,000 outages in 14 centers of one replica, on two cores of a machine that others kept busy. The runs took turns.

| Model | CPU s for a snapshot | Memory, MB | CPU s to read all areas |
|---|---|--:|---|
| MATPOWER, version 0.6.0 | 4.0, 4.3, 5.1 | 930 | 0.10 to 0.17 |
| MATPOWER | 4.8, 4.9, 4.7 | 930 | 0.17 to 0.24 |
| Ten named nodes for each bus | 4.9, 4.0, 5.1 | 1,130 | 0.7 to 0.9 |
| Four limits in amperes for each branch | 4.5, 5.1, 5.2 | 1,020 | 0.3 to 0.45 |

The spread is as large as any difference in the first column, and the second row holds other changes since the release too. Counted
by cachegrind on 12,000 buses, this change alone adds 0.3% to the instructions of a MATPOWER study's solve. A read costs more,
since every branch now has its ends, limit and loading.
