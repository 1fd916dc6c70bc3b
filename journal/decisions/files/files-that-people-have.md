# Files that people have, and files that were cut off

> What do real exports contain, and how does a cut file show?

## The problem

0.3.0 refused MAT files, change tables, `50/3`, any field that it did not know and any odd value, even one that the power flow
never reads. Meanwhile it took an outage list or a case that had lost its end. To see what is ordinary we exported 7 networks
from pandapower 3.5.6 and 5 from pypowsybl 1.18, and took MATPOWER 8.1's data folder.

Now all 12 exports and all four `contab` tables are read. Of MATPOWER's cases 23 are still refused, each for code that rescales a table.

## Saying that a short list is meant

| Option | For | Against |
|---|---|---|
| A flag on the call | The usual way | It is needed in HTTP, `submit`, `split`, `init`, `up` and Python. `up` must load the empty lists that `split` writes, so it would always pass the flag. A script that has it once keeps it for every later cut |
| A required end row, as in snapshots | Every cut shows | Breaks every list there is |
| **An optional end row** | One rule for every way in. It travels with the file, and a cut removes it | A program that reads a center's empty list meets one more row. So `split` writes it only there |

The same goes for a case, with MATLAB's own `end`. `write_matpower` does not add that, because people and tests append
tables to a model. That showed a silent loss: whatever followed an `end` was dropped. It is now refused.

"In force" first meant the newest model. But a center may put back an older one, which keeps its old rank, so the latest
solution's model counts too. Row order is not stored, so a list is a beginning if its ids are, and each outage has a subset
of its elements. That also refuses some deliberate edits, which cost one row to confirm.

## Unknown fields

A list of harmless names can never be complete, and 0.3.0's was not: `obj`, `order`, `internal`. Passing over everything, as
MATPOWER does, would drop an SVC or a DC grid in silence. So the list is now of equipment, which is the smaller set, and any
other field is named in a remark. pandapower always writes `svc`, `vsc` and five more as empty tables, so only a table with a
number other than zero is refused.

We had not expected `branch_g`, the iron losses, in 5 of 7 pandapower exports. Refusing it would have refused most real files.
A conductance in the branch model would change the stored model, the tie declarations and every checker. It goes to the buses'
shunts, which is exact for the base voltages and leaves a transformer's no-load loss in place after its outage.

## MAT files

matio reads them, in the commands only. What we found:

- It trusts sizes. A fuzzer made it ask for 11 GB after 806 inputs, and 3 of 472 single flipped bits in an uncompressed file
  crashed it. So no replica calls it, a child process tries each file first, and it has a test of flipped bits in place of a
  fuzz target. Of 300 flipped bits in a compressed file, 293 were refused and 7 changed nothing. An uncompressed file has no
  checksum, so a flipped digit is taken, as it is in text.
- It cannot list the 7.3 file that hdf5storage 0.2.2 wrote for us. We blamed passing the bytes through `memfd_create`, but it fails by
  path too. The message says to save with `-v7`.

## A branch into itself

The general path's sums are right with both ends on one bus, and the small probe passed once the reader let the branch in. The
fast path was not: with self-loops on every fourth bus, 7 of 20 random networks had states up to 0.32 pu out. Each end's
mutual admittance is now added to its own, which makes the branch two shunts. 300 of 300 networks then agree with the oracle.

## Limits that are not in use

Whether inverted reactive limits matter depends on the federation's settings, so the readers take them. Checking only at
submission would have been simpler, but would lose the line number and let `split` write a federation that never publishes.
A second unit with VG = 0 holds no voltage until the first is lost. Refusing it would refuse the file for one outage's sake, so
it takes the first unit's setpoint.
