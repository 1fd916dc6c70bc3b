# A line with a blank circuit is no tie after an upgrade

`blank-circuit-loses-its-tie-in-an-upgrade`. It was found by a model tester of the borders.

**How it showed.** Two centers were founded with 0.7.0, whose charter said `L-1-2-`. One began to run the new importer,
and seven of seven snapshots were refused. With the circuit `1`, however padded, all were published.

**Cause.** The reader now takes a blank circuit for 1, and strips double quotes. `_names_of_midpoint` did not offer the
older spelling.

**Fix.** The reader keeps each circuit's text as stated, and `former_names.py` works out 0.7.0's name from it, with its
numbering of repeats. A tie takes that name if the charter has it, and states it as `former_boundary` without a charter.

**Guessed wrong.** Transformers were thought to keep their names. Both importers were run on 16 spellings of a circuit,
and a transformer's name had changed too, for blanks in quotes and for double quotes. Offering the blank name for every
circuit 1 would not do: a model has room for one former name, and a blank circuit may run beside circuit 1.

Revision 34 and RAWX were thought to follow the same rule. They went through PowerIO, which gave a repeated circuit the
lowest free number, so the second of two lines of circuit 1 had lost its name too. The fix covers that.

**Cost.** One pass over the center's branch records for each export.

**Test.** `tests/importer/test_edges_of_borders.py`.
