# Lists that move a percentage, or open a multi-section line, were refused

`con-move-in-percent-is-refused` and `con-cannot-open-a-multi-section-line`. Either statement got a whole `.con` list refused.

**Moves.** The center works out the amount in each state, by the new operation `shed_fraction`, and `receive` takes it as before. Working out MW
in the importer would register a model with each export. Shedding all and handing part of it back needs no new operation, but would share the
source's loads out equally. A percentage of generation is still refused, since no unit can `receive`.

**Lines.** The sections are the only branches between a line's buses in turn. A line with parallel sections, or with one that lies wholly in
another area, is still refused by name.

**Tests.** `test_con_files.py`, and the changes of load beside it in `tests/importer`.
