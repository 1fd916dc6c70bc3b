# Trying takeovers, estimates and a shift

> Do the backup site, the estimates and the list of constraints keep the manual's promises, for one who wrote none of them?

Everything ran as real processes on small studies, on two crowded cores, with network namespaces for the cuts. Clients
recorded each call's start, end and answer, and the record was checked afterwards.

## What held

| Promise | How it was tried | Result |
|---|---|---|
| A takeover has no fork, and loses only what it announces | Rival submissions for each ID at both sites, with tokens, forecasts and acknowledgements. The old site was stopped, paused, cut off or ahead of the backup, and returned 6 to 20 s later or never. | No ID had two contents or outcomes, unless the command had warned of that. The announced solutions were exactly the lost ones. |
| Two sites never both serve | Readers at all five machines | The old site's last answer began at least 4 s before the new site's first. |
| It publishes within 30 s | The same, and with the backup restarted before or during it, after four amendments, in a second drill, with five replicas, and at a hub | 16 to 20 s |
| A lost route costs only time | Cuts during a solve among centers 40 ms apart: one way, two routes, with a hub, and with a restart | All published. The first took 7 s, and later ones 0.5 to 1.0 s against a usual 0.5. |
| An estimate in every cycle, and never a solution | A center dead, paused, cut off, silent, late, an ID behind, diverged, with a stale clock, with 38 IDs in a rush, and while all others restarted | Done after 1 to 5 s. `latest` never moved, and the ID gave 404. |
| Rows are right, alarms latch, and no acknowledgement is lost | Three shifts with noise, trips, a new model and an absent center. Replicas were killed, paused or wiped within 80 ms of acknowledgements. Rows were derived from the view of each outage. | 492 acknowledgements, none lost or undone, and no row differed. |
| Measured ties show a change in the absent center | 13 random federations | No false `HAS CHANGED`. Changes under the 10 MW threshold pass in silence, and left loadings up to 9.5 points off. |
| The day's speed work changes no verdict | 58 federations with random switching, also of single ends of ties, against the program of that morning | 424 solutions and 17,000 outages agreed. |
| Pockets do not depend on borders | 24 random pockets with schemes, whole and in three members | 434 states agreed within 0.0006 pu. |
| `.con` moves in percent, and a fixed plant's `qg` | 60 chains of moves on radial lines, against plain arithmetic | All flows agreed. A move off a bus with a negative load counts that load's share as lost load, as the manual's rule has it. |

## What broke

| Find | Outcome |
|---|---|
| A replica crashed if all its ties were open at their far ends and an outage split its area. It was an hour old, and hit ordinary snapshots. | Cured |
| An alarm returned or ended when its outage began to black the bus out, when its branch went dark, or when its outage left the list. | Cured |
| An acknowledgement of an estimate at 102% covered the same snapshot's solution at 180%, which nobody had seen. | Cured |
| [An estimate lit a dark pocket](../../bugs/studies/an-estimate-lit-a-dark-pocket.md). | Cured |
| A takeover shut the primary site out and then never served: with one standby down, with none running, or with their certificates expired. | Cured, but a retired certificate is a known issue |
| An exporter that is one ID ahead has its deadline fall among the others' submissions, if the cycle equals the deadline. Nobody, or not everybody, then had an estimate. | Cured, from a lead of half a cycle |
| A center was known to be down, and the estimate was done in 1.3 s, but the list waited for the refusal. | Cured |
| The console called a saved acknowledgement unconfirmed when its replica paused. | Cured |
| A takeover never serves if one of two backup replicas is down. Among two centers it is never recorded, though the dry run passes. | Known issues |
| `up` calls a waiting standby healthy. | Known issue |

**The crash was found by luck.** It ended the test of the dark pocket, and the cure of that bug hid it. Only running the new test on the old
program, and reading why it failed, showed it. The audits have no tie that is open at one end, so they could not.
**The unseen acknowledgement came from a cure:** once the list showed estimates of pending snapshots, one ID could mean two lists.

**Wrong guesses.** We expected a cut-off primary to refuse a snapshot that the backup site then publishes, and a standby with a charter
four amendments old to be locked out. The first answers 503, and the second catches up.

## The changed tests

Every changed test was read against its earlier form, the refiled ones function by function. None is weaker.
Two now restart a center before its equivalents are saved, since that is all that remains of the state which they test.

**Not tried:** a takeover at real size, and monotonic clocks that stop.
