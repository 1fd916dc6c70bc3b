# Two members that had each lost another hub lost each other

Found by the simulator, in seeds 194, 338, 350 and 563 of `InMinoritiesFailNothing`.

**How it showed.** With only minorities cut, a snapshot was refused as `late`, and studies ended as `late` or called a running
center unreachable.

**Cause.** A had lost the first hub, and said so to all through the second. B had lost the second, so it never learnt that,
and went on sending through the first. Both got their receipts, and nothing arrived until the dead connections timed out.

**Fix.** A second later, A tells those that do not find the same hubs silent again, through each other hub. In a crowd it
takes one hub at a time, at the rate of the first telling.

**Cost.** One empty message for each such peer and hub, once for each silence. A hub that hangs for all brings few.

**Test.** `Hubs.TwoThatHaveEachLostAnotherHubMeetAtTheThird` in `tests/node/hubs_test.cpp`.
