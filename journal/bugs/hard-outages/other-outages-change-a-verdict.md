# The other outages, and timing, change a verdict

`other-outages-change-a-verdict`, found by a model that tested the descent in odd cuts.

**How it showed.** In `case_ACTIVSg2000` with narrow ranges, six small centers own 29 busbars. The faults of 7160 and 7346 were `solved` alone, and `undetermined` in the list of 29.
The same input gave 2, 4 and 3 collapses in three runs.

**Cause.** A large area passes its factors, and the directions of its Jacobian's updates, from one move of a path to the next. Its `PathCache` serves all outages, and took both from all but the newest few dozen points.
Such a point was then factored afresh, so the next move ended elsewhere, and which points that hit depended on the order of all questions.
A search from limit to limit makes another root, or none, of so small a change. And an area that later followed the whole path again could fail on moves that it had passed.

**Fix.** Each point of an outage remembers its moves. One that has lost its factors is made again by those moves, from the last point that has them, without an exchange.
Every eighth point of a path keeps its factors for as long as its state. The 29 faults now have the verdicts that they have alone.

| The fault of 7342, with one owner of all 29 busbars: 330 exchanges | CPU | Most memory | Bytes |
|---|--:|--:|--:|
| Before | 18 s | 1.35 GB | 63.665 MB |
| Made again from any point that has its factors, mostly the start | 91 s | Over 2 GB | 62.698 MB |
| **With every eighth point kept whole** | **16 s** | **1.81 GB** | **62.698 MB** |

The last two make quite different points again, and send the same bytes. Times are from a crowded machine. The cost is memory, in searches of hundreds of moves.

**What failed.** Answering `lacks_path` for such a point is as exact, but costs an exchange and the whole path, which `Paths.ALargeAreaKeepsThoseOfDozensOfOutages` forbids.

**What is left.** The faults of 7083 and 7342 have solutions, and are a `collapse` in that cut, alone too: see [the scattered owner](scattered-owner-gets-a-false-collapse.md).
A base case's points are still factored afresh. It has the cache to itself, and no case shows a difference.

**Test.** `Paths.AMoveHasOneAnswerWhateverWasAskedMeanwhile`.
