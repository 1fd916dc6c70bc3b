# An answer was rebuilt from the wrong predecessor

Bug `wrong-outage-after-a-kill-among-unlike-processors`, found by a model tester who reviewed the design, its
assumptions and privacy.

**How it showed.** One replica of a center ran without AVX2, and it or a sibling was killed in mid-solve. Outages were
published as `solved` with a stated mismatch of 3e-5 pu and a true one of up to 0.16.

**Cause.** A batch's later answers are changes from the one before, which the question named by its random ID alone.
When an answerer dies, its questions are put to a sibling under the old IDs. A sibling whose answer differed dropped the
detail, but kept its own corrections under that ID. It then sent a change from those, and the owner added it to the dead
replica's. Where one of the two had subtracted the equivalent's prediction and the other had not, every later exchange
was out by the whole prediction, and the batch closed on that. Nothing compared the owner's flows with the area's again.

**Fix, first part: every base is named by its content.**

| Sent as a change | Its base was named by | Now |
|---|---|---|
| A batch's voltages and corrections | An answer's ID | Also by `known_flows`, a digest of both |
| An equivalent's Jacobian, and a path's update of one | A hash of the values before rounding, without the remainders | A hash of just what is sent |
| A path's voltages | A hash of all earlier moves | The same |
| A path's flows | A hash of the flows | The same |

The second row was the same mistake in waiting. A rounded Jacobian had the ID of the exact one, and two that differed
only in their remainders had one ID.

**Fix, second part: the seal.** The area takes a digest of the voltages and flows that it computed, before coding them,
and keeps it in the answer's detail. The owner takes one of the values that it decoded, and puts it in the manifest. A
sealer that finds them different treats the answer as lost, so its batches are solved again. That covers the lanes and
the general path. A digest of the bytes would have been cheaper, but would pass a slip in packing or unpacking. A
weighted sum of the flows would need a tolerance of several times that of a tie. The base case has no code between the
area and the combiner.

**Cost.** Nine bytes in each later question and for each used answer, and hashing the voltages and corrections at both ends.
The batches of `stitched-62k` went from 9.432 to 9.442 MB. Their CPU time changed by less than it varied on a busy machine.

**Tests.** `LaterQuestions.NameTheAnswerBeforeThemByItsContent`, `AJacobian.IsNamedByAllThatIsSentAndNoMore`, and
`MisreadAnswer`, which changes one center's flows by 1e-5 pu on their way. Each fails without its part of the fix. Every
solve in the solver's tests now makes the sealer's comparison too. `tests/cluster/test_unlike_processors.py` kills
replicas of mixed instruction sets; it depends on a race, and so seldom shows the old fault.
