# A DataFrame turned 1,104 into 1

`dataframe-reads-1104-as-1`. A model tester of the clients found it.

**How it showed.** A file with a column of remarks and an unquoted `1,104.00` was refused. Read by pandas and submitted, it was published with 1 MW.

**Cause.** The center tells a split number by its spelling and by rows that lack cells. pandas keeps neither.

**Fix.** The client judges what the frame still shows: a whole number before a remark that is a number. Sending whole numbers without their `.0` would not do,
since `1,050` has become 1 and 50.

**A first try** took any numeric remark of a full column as proof that all were real. A second model tester showed `dataframe-drops-decimals-beside-a-status`: with decimal
commas throughout, a status of `1,0000` was that proof. As for a file, it now counts only against thousands, and only if it has the same form. The same
tester found that the check raised `TypeError` on categorical columns; it now works on plain objects.

**A second try** still took `1,104.00` where every other row had a whole number as its remark, since as floats 104 and 104.00 are the same.
Such a remark now counts as whole only if the frame shows that: as text, or in a column of `int64`. Nullable integers do not, since `convert_dtypes` makes them from floats.

**What remains.** As in a file, `1,104` without decimals is a value and a remark if every other row has a whole number as its remark.

**Cost.** A frame is also refused if only some rows have remarks, and one of them is a number below 1,000 after a whole value below 1,000. So is one in which
all have, if that number is a whole float, as in `110,239` read by pandas' defaults. The message says to drop the column.

**Tests.** `test_a_number_that_a_comma_has_split_is_not_taken_from_a_dataframe` and
`test_whole_remarks_are_taken_only_from_a_dataframe_that_shows_their_spelling`. The first used to demand that `110,239` be taken from floats too, which
no client can do while it refuses `110,239.00`. The second demands it of every frame that can tell them apart.
