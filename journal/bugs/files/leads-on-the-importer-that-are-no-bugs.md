# Leads on the importer that are no bugs

Model testers of the importer left these. The tests are in `tests/importer`.

| Lead | Finding |
|---|---|
| `phaseAngleClock` is ignored | CGMES has it in the profile for short circuits. The vector groups round any loop that can be closed add up to whole turns, so they turn the angles of a level together and change no flow. |
| A RAW unit at a load bus runs | The sources disagree, and public files balance only if it runs. It is named. |
| CR, CX, COD 2 and 4, MODSW 3 to 6, EVHI and EVLO are only listed | The model cannot express them, and none changes a flow in the base case or the instant state, where each device stands where the file has it. MODSW 2 moves in steps, and is listed. |
| A copied old export looks fresh | CGMES and IIDM have their own time. A RAW or UCTE file has none, so a copy under a new number cannot be told from a network that has not changed. |
| RAWX units without limits are refused | No longer: `test_rawx_has_the_same_defaults`. |
| A converter's negative target leaves the earlier one | No longer: `test_a_converters_negative_target_is_read_alike_after_any_export`. |
| DC bipoles | Each pole is a line: `test_each_pole_of_a_bipole_is_a_dc_line`. |
| Difference models | They are refused as such. |
| Rating sets of revision 36 | They are read, and `test_raw_fields.py` changes each of their fields. |
| A breaker that opens within a bus stays closed if the same TP is sent | The TP then says that another way joins its ends, as in a ring. |
