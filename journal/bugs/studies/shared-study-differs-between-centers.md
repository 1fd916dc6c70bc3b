# One shared study had other results at other centers

`shared-study-differs-between-centers`, with `failed-study-is-still-shared` and `shared-study-has-another-state-at-one-replica`. The history
checker showed them under faults, and a model that tested 0.9.0 showed the first with none.

**How it showed.** A neighbour renewed its forecast while a shared relief looked for its plan. The asker then had that neighbour import
1,458 MW, and the others 1,374 MW. A study that failed while it was handed round was `done` at the centers that had got it.

**Cause.** Each attempt handed its results round, and each center made the first that it got its own end. The asker could still lose that
attempt, and choose another or a failure.

**Fix.** Only the asker chooses. An attempt draws a tag, and the others hold its results under that tag, as `pending`. One replica of each
then calls the asker's center, whose replicas respond once their register has an end. That tag goes through the center's own register, so
its replicas agree as before. A failure is passed on with its reason. The results are handed round last, after a relief's plan.

**Weighed.** A commit that the asker sends would need its own retries after the asker's replica has failed, and the others would have to ask
anyway. So there is only the question. Pinning the first attempt's forecasts would keep old forecasts alive at every center, and leaves
the other ways in which attempts differ. A relief whose trial meets another forecast still begins again, which is now harmless.

**Cost.** The others have the study one message and two synced writes after the asker. A read waits for that, for 2 s at most, so `done` at
the asker still means `done` elsewhere. If the asker's whole center fails in between, the study stays `pending`, and is gone after an hour.
The delegates of a shared relief keep their places during its trials.

**Tests.** `SharedStudy.HasTheResultsOfTheAttemptThatItsAskerChose`, `ThatFailsWhileItIsHandedRoundIsDoneNowhere` and
`IsDoneAtEveryReplicaAsSoonAsItsAskerSaysSo`. The other tests there now demand one tag at all centers, where they had one for each.
