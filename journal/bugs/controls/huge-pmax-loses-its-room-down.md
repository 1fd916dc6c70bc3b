# A unit with a huge PMAX lost its room to go down

Bug `huge-pmax-loses-its-room-down`, found by a model tester of reads, files and the fast path. It came with
[the coarse range of the slack](../security/slack-range-gives-away-a-unit.md), and was in no release.

Two units with a PMAX of 1e20 had to go down by 10 MW each, and the snapshot was refused as `diverged`. An end of the range
is a room over a PMAX, and was cut to a multiple of 2^-27, on the wrong guess that no unit is larger than 10 GW. A PMAX that
stands for no limit makes the end far smaller than that step, so it was told as zero.

An end now keeps its first bit, or its first 28, whatever its size. That costs nothing. The test is
`SlackBounds.LeaveAUnitWithAHugePmaxItsRoomToGoDown`.
