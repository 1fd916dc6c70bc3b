# A center's own word clears it

> Who is believed when others accuse a center that says it ran?

**The problem.** Accusations outvoted the accused, so each new way to make a false one had got a rule of its own.
`partly-linked-minorities-blame-a-center`, `rush-blames-a-running-center` and `starved-replicas-refuse-and-blame` were three more.

**The rule.** A replica reports since when it has run and heard a quorum. If a majority of a center had done so when the first
deadline came, that center is never `unreachable`. An accused center that has not testified is asked again for up to 3 s, if one of
its replicas says that it was in touch, or if its accusers no longer miss it. Meanwhile other replicas take their turns to inquire,
so one inquirer's bad links decide nothing. It adds one field to a report, and no message to a snapshot that publishes.

**What it did not replace.** The plan was to delete the older rules. But a center's own word clears nobody where no quorum existed, and
most of those rules rank the sides of such a cut, or pauses and restarts of everybody. So each of twelve was later switched off by itself, under the simulator's scenes of refusals.

| Rule | Without it | So |
|---|---|---|
| Witnesses that have not surveyed accuse too | Nothing fails. The inquirer surveys for absent surveyors | Deleted |
| A center whose replicas all say that they are parted | Nothing. Their probes' replies say so to all | Deleted |
| With no witness, a center that is silent and missed now | Nothing. `gone_since` says the same | Deleted |
| With no witness, a center that admits its own cut | Nothing. It has refused alone, and says that | Deleted |
| The smaller side of a cut accuses nobody | `NamesTheCenterThatWasCutOffWithAnEarlySubmission` fails | Kept |
| Latecomers bear no witness | `NamesThoseThatWereDownThoughOneReturnsLongBeforeTheOther` | Kept |
| With no witness, what most saw before their pause | `NamesADeadCenterThoughAllOthersStallNearTheDeadline` | Kept |
| A center that overslept is not excused | `DoesNotExcuseACenterThatWasPaused` | Kept |
| The two rules of starvation | `AHubThatIsFarBehindGetsNoRunningCenterBlamed`, with both off | Kept |
| An announcement that was held up among many centers | No scene fails, but a center that had submitted would be named | Kept, with a test |

The first four that stay all decide scenes with no quorum at the deadline, where the one rule is silent. No test changed, and 400 new seeds of `GetNoRunningCenterNamed` pass.

| Bug | Cure |
|---|---|
| `partly-linked-minorities-blame-a-center`, `rush-blames-a-running-center` | The rule. The rush's cause was never traced, and its ten seeds pass. |
| `absent-surveyors-hide-a-silent-center` | If no surveyor bears witness, the inquirer probes the centers that have not answered it. Having each center watch the one before it would cost probes at every deadline, and was not built. |
| `refusal-forgets-a-center-that-was-paused` | A replica notes in its own copy of the snapshot's record that it overslept. A second form of the mark `refused` would conflict among siblings. |
| `cut-during-the-decision-changes-a-reason` | [No reason is right in both runs](../../bugs/snapshots/ledger-records-another-reason-than-was-told.md), so every view calls a lone refusal provisional. |
| `advisory-lacks-an-equivalent-without-outages` | A center with no batch seals only once it has the equivalents. |

**The wrong blame that had kept that wait out** came back with it, and the rule did not touch it. It was no accusation by others: a replica
whose siblings were slow listed its own center in a lone refusal. The mark shows that its majority was together, so it no longer does.

**What failed.**

- Asking again whenever the accusers did not list the center as away now made one refusal miss its 4 s, on a hundredth of a core.
  They had been held up, and listed nobody. Such a report now casts no doubt.
- With only the first inquirer surveying for the absent, 66 real processes still left the frozen center out. Probably the next inquirers took it
  for a surveyor, and their wait ran out before it was sure. When each surveyed for itself, the script held, but in the simulator the later
  ones outvoted the first. Now the first surveys, and the others wait for it.
- A starved witness that says `late`. The share of time lost to late ticks was high only at the hub, so it did not show starvation. An allowance for
  delays near its cap did, and clearing the centers that reported one took the starved scene past its first seed only. But a paused hub raises
  that allowance too, so `FailingHubs.LeaveALoneRefusalItsReason` recorded `late` for centers that had really been away. It was taken out.

**Not cured by this:** [`starved-replicas-refuse-and-blame`](../../bugs/snapshots/starved-replicas-refuse-and-blame.md). In its scene hardly anybody hears a quorum, so nobody is cleared. In the second seed the hub's
center has one replica paused and one that sends no report, and nothing in the reports tells that from two paused replicas.

**Tests.** `RandomFaults.GetNoRunningCenterNamed`, which `scripts/simulate blame` runs on further seeds, and the scenes of those bugs.

**Since then,** a starved witness's accusation counts only if it still holds as the witness testifies. Before that, a center whose report
had not yet passed the starved hub was named in 3 of 60 seeds, by witnesses that no longer missed it. None of 100 seeds names one now.
