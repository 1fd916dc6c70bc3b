# A thousands comma passes for a remark

`thousands-comma-passes-for-a-remark`. It is what the fix of `comma-still-splits-a-number` left, which a model tester of
the part "reads and files" found. **It is still open.** It takes a row that lacks its remark, in a file whose other rows
all have a whole number there.

## Why no fix exists

`bus,2,pd,1,104` is then, byte for byte, a sound row of 1 MW at a bus named 104. A reader can only take both or refuse
both. The second would refuse ordinary files of every case whose buses are named 101 and up, and
`Snapshot.RemarksMayBeNumbersWhereNoCommaCanHaveSplitOne` demands that those be taken. With its remark the row has a
cell too many, and is refused.

## Test

`tests/grid/test_remarks_that_are_numbers.py` is expected to fail.
