# A half-open tie between absent centers failed every advisory study

`advisory-fails-on-a-tie-between-absent-centers`, found by a model tester of studies and alarms.

**How it showed.** If a tie between two absent centers is open at one end, every advisory study fails and blames a center that does not exist.

**Cause.** Only ties that both equivalents had were paired.

**Fix.** The latest solution gives the owners, and the missing end is added as open. A tie that no neighbour has any more is dropped. On the way, an
open end's shunt was seen to be taken on 100 MVA whatever the base, which is corrected.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
