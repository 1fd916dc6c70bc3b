# Fields that the importer passed over, and files that it refused

Each was found by importing public files, or by reading a format's rules. The tests are in `tests/importer`.

| Bug | Cure, and what was weighed |
|---|---|
| `raw-ratings-in-mva-are-judged-as-currents` | XFRRAT and NXFRAT are read. PowSyBl makes currents of all ratings, so agreeing with it hid this. A far end's limit in MVA would have been judged at a tie's midpoint, so it is now scaled by the file's two voltages. |
| `raw-swing-unit-regulates-a-remote-bus` | It holds its own bus, and is listed. |
| `pandapower-limits-after-an-outage-are-ignored` | Both spellings of the loading become limits of 600 s. The model has one pair of voltage limits, so those for after an outage are only listed. |
| `like-twin-ties-pair-by-file-order` | Twins rank by their first three ratings, after their status. Ratings first would also keep the names when one opens, but would pair a live half with an open one where only one owner tells them apart. Ratios were left out, since they move. Owners whose ratings are in opposite orders still pair them wrongly. |
| `ucte-without-a-last-line-end-is-refused` | A record is whole once it reaches its last field that bears on the flows. |
| `ucte-in-utf-8-is-refused`, `raw-names-in-windows-encoding-are-garbled` | Text that is not UTF-8 is Windows-1252. Counting only letters would have refused the files that pad by bytes, which were taken before. |
| `ucte-idle-line-between-x-nodes-is-refused` | It is left out and listed. One in operation is refused by name. |
| `zip-that-cannot-be-unpacked-gives-a-traceback` | The refusal names the member and the cause. |
| `raw-with-a-large-station-is-refused` | A station's name is cut at 200 bytes. Shorter names stay. |
| `pandapower-own-controller-gets-the-file-refused` | pandapower is told to pass over classes that it lacks. |
| An impedance table on three windings | It scales that winding's branch of the star, which is what ZCOD 0 means. ACTIVSg10k, which has one, was not at hand to compare with. |
