# A thousands comma passes for a remark

`thousands-comma-passes-for-a-remark`. It is what the fix of `comma-still-splits-a-number` left, which a model tester of
the part "reads and files" found. It takes a row that lacks its remark, in a file whose other rows
all have a whole number there.

## Cause

`bus,2,pd,1,104` is then, byte for byte, a sound row of 1 MW at a bus named 104. A reader can only take both or refuse
both. It took both, since buses are often named 101 and up, and that was first held to be beyond a fix.

## Fix

Such a row is refused, with a message that asks for quotes, unless another row of the same element has that very remark.
A row of bus 104 that lacks its remark and means 1,104 is still taken for what it spells.

## Cost

A sound file with unquoted remarks of three digits is refused if an element's only row has a whole value under 1,000.

## Test

`tests/grid/test_remarks_that_are_numbers.py`.
