# Old refusals starved new snapshots

Bug `refusals-starve-new-snapshots`, found by a model tester of load and stress.

**How it showed.** After a center's long absence, with centers 100 ms apart, a snapshot that was solved and sealed in
1.7 s was refused as `late` at `decision`. A restarted replica got no seat for two minutes.

**Cause.** The ledger had neither priority nor fairness. A slot's winner began the next at once while all others held
back, and each replica's backlog was first in, first out.

**Fix.** Models, and refusals of overdue or superseded snapshots, can wait. All else is urgent, and passes them in the
backlog. An urgent ballot has an even round, so it outranks a patient one of the same age and every acceptor knows it
for urgent. Its proposer does not hold back for a patient rival, once in each slot. A replica that sees an urgent
ballot, also for a slot that has passed, begins no patient one until an urgent record is decided or a second has gone
by. It then gives no way for a second, so an urgent proposer that cannot succeed takes at most half of the time. Safety
rests on none of this.

**Not chosen.** Priority inside each slot alone: a proposer far from the quorum is always too late for a slot that a
near one wants. Many refusals in one record would drain a backlog sooner, but change the stored format, and give no
priority.

**Cost.** Refusals wait a slot for each urgent record, and up to a second for one that fails. A backlog drains no faster
than before.

**Tests.** `Backlogged.SolutionsPassTheRefusalsOfEveryReplica`, `AReplicaThatStartsIsSeatedBeforeTheRefusalsEnd`, and
for the bound `AnUrgentProposerThatCannotSucceedDoesNotStopTheRefusals`.
