# Starved replicas refuse snapshots and blame running centers

Bug `starved-replicas-refuse-and-blame`, found with a model tester's recorder, at loads of 150 to 240 on 32 cores.

**How it showed.** Under faults of minorities, two runs had 22 refusals and 60 failed studies. Two refusals called running
centers unreachable, and five changed their reason.

**Cause.** Probably that a probe waits for a core longer than the deadline allows, which a survey cannot tell from a pause.
Four simulated centers with a paused replica each still publish on a hundredth of a core per replica. On half of that, nine
of ten seeds call a running center unreachable.

**What failed.** Lifting the cap of 2 s on the patience for a probe left the same nine seeds failing.

**A profile.** In the simulated scene, most messages are the ledger's: centers duel to excuse their paused replicas, with waits
that are capped far below the delays. The hub's center is then so far behind that it does not testify.

**The duels.** Nine ballots in ten were outranked. The ledger learnt its round trip only from phases that ended, so in a duel
it kept the 20 ms of calm times. Now every vote that comes later than the estimate counts as a sample. These are ten seeds of four snapshots:

| Cores for each replica | Ballots | Published of 40 | Seeds that blame a running center |
|---|---|---|---|
| 0.014 | 646, now 369 | 31, now 40 | 0, now 0 |
| 0.01 | 1,118, now 371 | 18, now 30 | 9, now 0 |
| 0.007 | 1,000, now 703 | 8, now 7 | 10, now 2 |

The row for 0.01 corrects the cause above: by now that scene failed too. At 0.005 the bug still showed.

**Cost.** Votes that sat out a cut can raise the estimate to its cap of 250 ms, and the next few contested slots take longer. Crowds
are left as they were.

**What failed then.** At 0.005 and 0.007, a higher cap on the estimate, a longer backoff, and a collector as in a crowd each left nine or
ten seeds failing, because the estimate never rose. One sample for each phase left ten at 0.007. Even an estimate fixed at 1 s, with a
collector, left five at 0.005. So the duels are not the whole cause.

**The cause of the blame.** At 0.005 the hubs can pass on about 80 messages a second, and are sent twice that. Their queues grow to 10 and 20 s, so the centers truly
do not hear each other. Less traffic only moves the threshold. But overload leaves evidence that a pause does not: a pause is one delay, and overload is one after
the other. Each row adds to the last, at 0.005:

| Rule | Seeds that blame a running center |
|---|---|
| None | 10 of 10 |
| A replica with two ticks in a row that were 0.5 s late says `starved`, which clears every center that testifies. A center whose majority still replies, however late, is waited for | 3 of 10 |
| It also clears a center of which only a minority has answered. A hub that has just given a late receipt is `untried` for 4 s | 5 of 30 |
| That holds for a minute, but only after late receipts in three seconds | 0 of 30; and 0 of 10 at 0.007, 0.0035 and 0.002 |
| The same without the wait for late replies | 1 of 30 |

**What failed in that.** Clearing every center that was not surely gone made the refusal of a paused hub miss its 4 s on a hundredth of a core, since starved replicas are sure of
nothing. So a center must have answered to be cleared.

**What remains.** Such snapshots are still refused, as `late`, and a center that refuses alone meanwhile gives its provisional `unreachable`. A center that was really
paused, and is back in time to testify while another replica is starved, is not named. A replica that falls wholly silent at the first moment of an overload cannot be told from a paused one.

**The change of reason** has [its own entry](ledger-records-another-reason-than-was-told.md).

**Tests.** `Starvation.DuelsInTheLedgerGetNoRunningCenterBlamed` and `Starvation.AHubThatIsFarBehindGetsNoRunningCenterBlamed`.
