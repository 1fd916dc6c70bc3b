# A second reading of the tests that the last cures changed

> Was the old test or oracle wrong, and is the new one as strict?

Checked by a model that did not write the changes. It read the changed tests from `214a4cbe` to `5af778d4`, and some earlier ones.

## The audit of named models

| Change | Was it wrong? | As strict? |
|---|---|---|
| A lighter survivor, after several rounds | Yes. What has gone dark stays so | **No, now mended.** See below |
| A transfer counts by the moves alone, within an island of the base case | Yes. It took the outage's own load for a scheme's | Yes. The loss must still be equal to 0.001 MW |
| Each load weighs by its size | Yes. The solver's rule is older, and keeps a listed switch from choosing the survivor. The manual had allowed both readings | Yes |
| `--no-lanes` resumes whole batches where stages settle | Yes. It had no settled stage | Stricter. Each outage still takes the general path |
| Converters are held at the limits shown | Yes. Units already were | Looser by the further legal states only. The voltage must be on the limit's side, and the whole state is solved anew |

**The survivor.** Any first of each center's schemes could excuse a lighter one, once a stage had two rounds. A solver that
overlooked what is shed in the same round as the split would have passed. Results keep only the last round's moves, but the test
federation has every round's detail. So the audit now follows the rounds' keys, and weighs the parts in the round that parted
them. In all six faulted outages of 945000826 they have 241.7 and 233.6 MW there, so the solver was right. A first attempt lost
the rounds that one step starts together, and the audit then faulted all six, as it should without that proof.

## The other tests

| Change | As strict? |
|---|---|
| `Rush` had 4 seeds, for a scene of 10 | **No, now mended.** The old scene, with feeds in step, passes the stricter assertions on all 10. Further seeds of the new scenes showed [two open bugs](../../bugs/snapshots/rushes-that-further-seeds-showed.md) |
| `BlobThatComesBack` | Yes. It had been narrowed to a replaced disk, which hid a bug. That is cured, both scenes run, and a restart is added |
| The upgrade long after a restore waits 120 s, from 8, and syncs first | Yes. The bug waits for ever, and the control always had 120 s. A disk that has no record of serving must count as restored |
| A winding that is rated only abroad | Yes. The limits are still exact, and the far end's is the cure |
| The ranges of pooled machines | **No, now mended.** They were sorted, so either machine could have either range |
| Two outages of the client's advisory study are `undetermined` | Yes. They need headroom that no equivalent proves. Both are named, and all others must be estimated |
| A DC line between members | Stricter. It compares flows, where the old test looked for an ID |
| Planted bugs whose patterns changed | Yes, by reading: each makes the same fault in the new text. They were not planted again |
| Three open bugs left `test_rare_states.py` | Stricter. Each scene is kept among others, with values |
| A PMAX that drifts; two owners' tap tables | Stricter. They compare results, and demand the refusals that are due |
| The paused center that a refusal forgot | Yes. A race of real processes, which could not fail the run, became eight exact scenes in the simulator |
| Files that a start copies in the background are awaited | Yes. They are on a majority by then, and the answers are still compared at once |
| Two new lists in the privacy audit | Yes. Both bounds rest on public sizes |
| A lone refusal for the data is an open bug again | Its scene is unchanged, and strict |
| A center of a pair must be refused the move of one of its two replicas | Another demand, since no quorum is left to approve that move. The refusal must change nothing, and its advice must lead to the move |
| Moved loads, flows to non-members and ties that open at one end | Stricter. The scenes stay, and more values are compared |
| Two tests of skipped IDs became `Withholding.EndsSoon…`, in `ba61580f` | Yes, by reading. Their pauses now end the withholding, so they proved nothing. Both feeds stay, and the limit is a third of the deadline, from two fifths and one fifth. The bug took three quarters |
| An advisory study among many centers may take 40 s, from 6, in `ba61580f` | Yes. The bug waits for the deadline of 120 s, and the simulator demands the announcements within 3 s |

## The latest changes

Another model, which wrote none of them, read these up to `6bf073ac`. It agrees with the rows above on `ba61580f`, on the paused center
and on the move of one of two replicas.

| Change | As strict? |
|---|---|
| `test_new_federation.py` repeats its registration | Yes. The bug ends only with a solution, and the test makes none |
| A catch-up whose rows were not synced forgets that it put off the history | No test changed. The next try decides anew, and the default is to copy everything |
| Flows on a kept model may differ by 0.03 from those on a fresh one | Stricter than before, when only models were counted. But one of the six scenes has the stale far shunt that needs it. **The other five now have 0.0001** |
| An SV's gaps, and long `.con` lists | Stricter. But a whole SV could pass by being refused. **It must now be taken** |
| The estimates of feeders have outages | Yes. The same voltages are compared, and a violation must exist. The race without outages has its own open test |
| A test awaits the siblings' removal of expired detail | Yes, but it could hang. See below |
| C++ tests claim their ports | Yes. No assertion changed |

## Chance

`test_it_is_called_expired` waited for a counter at each sibling. Two of three replicas suffice to expire detail, so the third
could remove its file before its own restart, and then count nothing. This was read, and not seen. The test now looks at the files.

`test_it_can_start_while_a_sibling_is_down` waited for a verdict and then asked again. A second answer of neither kind would have
passed its strict expected failure, and hidden a fault in its control. It now judges the first verdict.

`test_an_empty_disk_keeps_no_detail_of_an_erased_solution` could have passed by looking before the copy. It now waits for that first.
