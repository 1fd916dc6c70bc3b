# A center's vanished load gave its neighbours no caution

`vanished-load-gives-neighbours-no-caution`. With one center's loads all at zero the snapshot was published, with wrong flows on every tie near it.

| Sign | For and against |
|---|---|
| The center's own share of the slack | It needs no history, and lasts as long as the fault. But one of 120 members moves it by under 1%, and cases whose reference unit states 0 MW would always raise it. |
| A jump that the combiner writes into the assessment | Every reader has it for nothing. But a solution would depend on which one the combiner saw last. |
| **A jump that the reader works out from two solutions** | It sees a small neighbour too, and stores nothing. Chosen, and the only one built. |

It is the caution `jump`, for the center and its neighbours, from 100 MW and half of that center's tie flows. It shows in the first wrong
solution and in the first right one, and not between them. A trip of that size raises it too. If the solution before cannot be read, there is none.

**Keeping it while the loads read zero** is still open. We worked through a read that looks back over several solutions, and did not build it. When the onset leaves that window, the return to
the right readings looks like a new jump, and the caution comes back on right solutions. Every cold read would also unpack the whole window. And a trip never returns, so something must end its caution.
The likely cure is to store the standing jumps with each solution, and to end one when the export returns or the slack is back where it was, as it is after a true trip.

**Tests.** `tests/study/test_jump_in_interchange.py`, and every view in `tests/api/test_cautions.py`.
