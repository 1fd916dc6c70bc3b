# Lists that move a percentage, or open a multi-section line, were refused

`con-move-in-percent-is-refused` and `con-cannot-open-a-multi-section-line`. Either statement got a whole `.con` list refused.

**Moves.** The center works out the amount in each state, by the new operation `shed_fraction`, and `receive` takes it as before. Working out MW
in the importer would register a model with each export. Shedding all and handing part of it back needs no new operation, but would share the
source's loads out equally. A percentage of generation is still refused, since no unit can `receive`.

**Lines.** The sections are the only branches between a line's buses in turn. A line with parallel sections, or with one that lies wholly in
another area, is still refused by name.

**Tests.** `test_con_files.py`, and the changes of load beside it in `tests/importer`.

**Other spellings.** Of 17 statements in PSS/E's style that were then tried, 8 were refused. `BUSNUMBERS`, `BUSNAMES` and buses by name, `REDUCE`, `DISCONNECT LOAD`,
a switched shunt's identifier and `BLOCK` of a DC line are now read. A name must fit exactly one bus. A change in MVAr, and bare numbers without keywords, are still refused by name.
