# Tests that were changed

A test that is changed after it fails may only have been taught to pass. So every change to an existing assertion,
limit, timing, workload or seed after 37a03e7 was read a second time, with two questions: was the old test wrong by the
promises and the docs, and is the new one as strict?

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 070254f: a restart puts off when a refusal is due | Yes. A deadline runs from when a replica first hears of the snapshot. | **No.** A power cut long after the refusal was due excused it too. Now only a fault that begins before then does. |
| 09abc50: 503 is allowed for a solution that was only told of | Yes, for a replica that heard of it while cut off. | **No.** It also excused one that nothing had struck. Now that takes a fault since the submission. |
| 4cf5c0b: the victims of a one-way cut | Yes. Half the time it listed the sound majority. | Stricter: the majority has no excuse. |
| 7768070: a submission may get 410 | Yes. Tied rivals had no final answer. | Yes, with 8020b10: only if it had a rival, and none was confirmed or published. |
| 8020b10: the checker's rules widened | No | Stricter. Every earlier forgery is kept, and 401, 410 and 507 each need their cause. |
| 702d0c4: 410 in place of 404 at a newcomer | Yes. No 404 may follow `published`. | Yes |
| 3097fc4: the audit takes a state 0.03 pu below the oracle's | Yes. The physics allows any legal limit state. | Looser, as far as that goes: the limit states must differ, the lower buses must be at 0.95 pu or more, and the equations are checked as before. |
| 3097fc4: the audit of a flat start | Yes. It expected an angle that no center was given. | Yes. The oracle still starts from the stored voltages. |
| 40324c9: 2,500 exchanges in place of 1,000 | It guards against a conductor that never ends, and the base case's rungs now add up to 2,080. | Yes. `effort_test` keeps its bounds on cost. |
| e803558: `hedging_test` | It demanded the slow way round a cut. | Stricter: under 1 s, with no stall. The old assertion has a test of its own. When the new one failed at 1,041 ms, the system was changed. |
| 1d5a067: the simulated audit skips a replica that is not enrolled | No | Yes. A ready replica is unenrolled only under a replaced charter, which no earlier storm had. |
| afccef7, 14f47f2: storms and framing | No | Yes. The storms keep their seeds and gain far siblings. The order of frames is still compared exactly. |
| 3d7cab8: the rates in `capacity_test` | No | Yes. They are higher, and the tolerance is the same. |
| 3d7cab8: the ledger's cost test | Yes, and it was left failing: it expected a broadcast that a wide area does without. | Yes. Both networks now have their exact times. |
| f029c09: the digest of a synthetic study | The files gained columns. | Yes |
| The console's words for a refusal | The words changed. | Yes |
| `effort_test`, `lanes_test`, `random_test` | | Only added to |

Each of the two gaps has a forged record that the looser rule let pass and the present one rejects.

## Learning from the votes

An acceptor counts ordinary votes exactly as their proposer does, and the model already lets any replica learn a record
once a quorum has accepted it. So `spec/ledger.pml` needs no change. Three faults were planted in `ledger/tally.cpp`:

| Fault | Noticed by |
|---|---|
| It learns its own record from the votes on another ballot | Both storms |
| It keeps the votes of the slot before | Both storms |
| It counts by a charter that is not the slot's | **Nothing.** The replica must accept, restart under a smaller charter, and then get the late votes. `Amendment.*LearnsNothingFromVotes` now scripts that. |

## Stored boundaries

`VoltageGrid::pack` was rewritten in integers, and `VoltageGrid.KeepsItsBytes` was written after that, so it might have
pinned the new bytes. It also passes against the code of 37a03e7.
