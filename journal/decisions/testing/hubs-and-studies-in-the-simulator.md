# Hubs, clocks and studies in the simulator

**The problem.** Model testers found 27 bugs in hubs, studies and overload with real processes. The simulator had no hubs
and no agreed clock, and no storm ordered a study.

**The options.** The router could have run over the simulator's datagrams. But it counts on TCP's order, so lost rosters
would have been false finds. `tests/round/connections.cpp` therefore models connections, which a cut holds up and a long
silence closes. The production router, hub, agreed clock and exchange of clocks run over them. Dialling is a model of the
real dialler, and certificates are left out. `tests/round/study_desk.cpp` is the studies' client and checker. The old
storms keep their seeds.

**What it found** at once: [four ways to a late study](../../bugs/studies/partial-cuts-make-studies-late.md), lists in
different orders, [healthy centers in a first refusal](../../bugs/snapshots/lost-hubs-get-every-center-blamed.md), and
[a frozen center left out](../../bugs/snapshots/frozen-center-hides-behind-failing-hubs.md). One failure was the model's
own: a connection whose listener had crashed before it opened was never closed.

## Leads that are no bugs

These were settled by reading.

- Connections that were made while the hubs were away stay open. That is how a federation without hubs always runs. A
  connection that nobody needs is not dialled again, and closing one would only lose messages.
- A hub that has left stays in the charter. `hub_replicas` passes over it, and with none left all connect with all.
- One slow center's loans can hold up the questions that wait for credit. But every such exchange needs that center's answer,
  so none could finish sooner. A question to a replica that is silent or steps aside moves to a sibling with its loan.

## The records of real processes

The seeds for ten minutes of faults were named before the runs: 4821 with two hubs, and 4822 without.
Both failed, on 32 cores with a load of 150 to 240. Together they had 22 refusals and 60 late studies under a minority's
faults, and 5 late outcomes. The refusals that were looked at fell in the same two minutes of both runs, at the highest load.
With hubs, five answers then also changed their reason, two refusals called running centers unreachable, and nothing was
published for a minute. Later a pending study was lost when four of five replicas restarted while the fifth was starting on an
empty disk. No published solution was wrong or lost. No run on a quiet machine has been made.
