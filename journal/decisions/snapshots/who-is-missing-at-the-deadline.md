# Who is missing at the deadline

> How does a refusal name exactly the centers at fault?

## The problem

A refusal must list exactly the centers at fault. The obvious rule, that the proposer lists whom it cannot reach, fails
on the commonest fault. A center that was cut off or paused reaches its deadline with every other center silent. If the
link returns just then, its proposal can win, and the ledger blames thirteen healthy centers for good.

## Options

These were weighed against scripted cases on paper. Only the last was built.

| Rule | Fails when |
|---|---|
| The proposer's own view | The proposer is the one that was cut off. |
| The centers that did not seal | One absent center keeps all from sealing. |
| The centers with stalled calls | Only the combiner has calls during the base case, so there is one witness. |
| Wait until a quorum is overdue | Restarted replicas have fresh clocks, so a refusal could take a second deadline. |
| A replica without a quorum blames itself | In a federation of two, the survivor of a crash takes the blame. |
| Each replica surveys all others before its deadline, and most witnessing centers must agree | |

The survey costs about 3,400 small messages every 0.7 s with 42 replicas, but only in the last 2 s of a snapshot that
is about to be refused.

A replica abstains if it has just woken from a pause, or has known of the snapshot for under a quarter of the deadline.
Without that, a center restarted after the deadline would accuse the others of not announcing, since they stop
announcing once overdue. With two centers, that one vote would decide.

What is left: if a center alone hears of an ID while cut off, and returns just after the others have submitted it, they
abstain and are listed as late. They were, by that center's clock. That was [cured later](../../bugs/snapshots/refusal-names-healthy-centers.md).

## Rival attempts

The same wish for one answer shaped how attempts compete. Keeping every attempt alive until the ledger picks one doubles
the work exactly when the federation is short of time. Instead bases have a total order, and each replica keeps only the
best. Among equal generations the later rank wins, so a combiner that wakes from a pause cannot undo its successor's
progress. A successor that finds a solved base adopts it: in the simulator, with a 40 ms round trip and a stand-in
solver, killing the combiner cost 0 to 71 ms in any phase.

## A center that swaps replicas at the deadline

The history checker restored two of a center's five replicas, and killed two others 0.1 s after those were healthy. A
deadline fell 0.2 s later, for a snapshot that another center had not confirmed, and the refusal named both centers. A
kill is seen at once, as a closed link, but a return only at the next probe, up to 0.4 s later.

Asking that a center be unreachable for a while before it is named would have hidden that, and also a real absence under
a short deadline. So the lag went instead: a replica that becomes ready tells everyone, and whoever holds it silent
probes it. Scripted at 14 moments before the deadline, five named the wrong center before, and none after. My first
greeting was itself a probe. At a common start its replies said "still starting", and healthy replicas began as silent.

## A stranded replica's confession

A center's own admission counted however few of its replicas testified. The history checker cut one replica off from its
siblings, and that one happened to hold the inquiry. It heard every other center, and of its own only itself, with no
submission, so it named its own sound center. An admission now takes testimonies from a majority of the center.

## Behind a backlog

A replica works on only 8 refusals at a time, and waits its turn for each. In the simulator, with 14 centers 40 ms apart,
200 overdue snapshots took 106 s to clear when one center knew of them, and 19 s when all did. That costs only time, but
a new snapshot's refusal waited behind them, far past its deadline. The 8 highest IDs now go ahead as well. Skipping the
turns would be faster still, and would have every replica propose every refusal.
