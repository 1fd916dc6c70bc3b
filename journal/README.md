# Journal

One file per design decision: the problem, the options with their numbers, and what failed. The figures are those of
the day of the decision; [docs/](../docs) has the current ones. Designs that lost are in
[experiments/](../experiments).

## The solver

| Entry | Question |
|---|---|
| [Area factors and equivalents](area-factors-and-equivalents.md) | Why a bordered block LU, and not KLU? |
| [Every island](every-island.md) | How are many islands, and DC lines between them, solved by a solver of one? |
| [Which part survives](which-part-survives.md) | How is the main part found without telling loads, whatever the borders? |
| [The per-unit base](the-per-unit-base.md) | What should tolerances be a share of, if not the file's base? |
| [The boundary system](boundary-system.md) | Why merge neighbouring areas, and not factor it whole? |
| [Thousands of ties](thousands-of-ties.md) | Why did a large case cut at random take so long? |
| [Fifty and a hundred centers](fifty-and-a-hundred-centers.md) | What sets the time with many centers on small machines? |
| [One continuation in place of the ladder](one-continuation-for-the-ladder.md) | How is a collapse shown in two exchanges, and not in hundreds? It replaces the ladder, descents, relaxation and lottery below. |
| [Flat noses and stalls in long steps](flat-noses-in-long-steps.md) | How does a large network tell a switchback from a collapse, and why did its continuation stall? |
| [Small networks in lockstep](small-networks-in-lockstep.md) | How is a leap to another legal state ruled out? |
| [A fallback with a memory](a-fallback-with-a-memory.md) | How do 16 attempts find the legal states that the lottery and the relaxation found? |
| [Pivoting from drawn limit states](pivoting-from-drawn-limit-states.md) | Why did random switches refuse 97 base cases in a million, and what replaced them? |
| [The last state that held](the-last-state-that-held.md) | Why did it lie past the nose, what does correcting it cost, and how do several islands come to one share? |
| [Relaxing a base case](relaxing-a-base-case.md) | Why was one solvable base case in 30 refused, and why did a closing breaker cost up to 70 exchanges? |
| [The base case's ladder](base-case-ladder.md) | What is tried, and in what order, before a snapshot is refused? |
| [Cycles of reactive limits](cycles-of-reactive-limits.md) | How is a cycle seen and left when no one sees all plants? |
| [Outages as corrections](outages-as-corrections.md) | How do 3,000 outages share one factorisation? |
| [The lane kernel](the-lane-kernel.md) | Why one walk of the elimination tree, and not five loops? |
| [Long loops for the lanes](long-loops-for-the-lanes.md) | Why did a schedule of long loops then beat that walk? |
| [Drafts in single precision](drafts-in-single-precision.md) | How near are the lanes to their roofline, and why did cheaper evaluations gain only a tenth? |
| [Owner first, or lockstep](owner-first-or-lockstep.md) | Why does the owner solve its area before anyone is asked? |
| [Fewer exchanges per outage](fewer-exchanges-per-outage.md) | What spares the other areas their sweeps? |
| [A proof in place of a sweep](a-proof-in-place-of-a-sweep.md) | How crude may a bound be, and what costs more than the sweeps? |
| [What each outage costs each area](what-a-pair-costs.md) | What is left beside the sweeps, in time and in bytes? |
| [Proposals for slow outages](proposals-for-slow-outages.md) | Why did hundreds of solvable outages leave the lanes, with a gap that never shrank? |
| [The owner's iterations](the-owners-iterations.md) | What makes an owner's solve shorter, and why is it not a window? |
| [Small residuals near collapse](small-residuals-near-collapse.md) | When does a residual within the tolerance hide an error of voltage? |
| [Outages with no solution](outages-with-no-solution.md) | How is `no_solution` shown cheaply, and not falsely? |
| [Before giving up](before-giving-up.md) | What must be tried before `no_solution`, and which areas need take part? |
| [Relaxing the limits](relaxing-the-limits.md) | What closed the false `no_solution` of tangled limits, and how is a lower branch recognised? |
| [A lottery of descents](a-lottery-of-descents.md) | How can the ladder try thirty times as much in no more exchanges? |
| [Closing a loose outage](closing-a-loose-outage.md) | What keeps a weak outage from getting closer, and what shows a root past a fold? |
| [Weak spots without contagion](weak-spots-without-contagion.md) | How does one village stop slowing 3,000 outages, and when should the lanes give up? |
| [Reading without a replay](reading-without-a-replay.md) | What replaced the replay and the six fallbacks of a read? |
| [Reading an outage back](reading-an-outage-back.md) | How does a read find the very state that was checked? |

## A snapshot's protocol

| Entry | Question |
|---|---|
| [One kind of call](one-kind-of-call-for-a-snapshot.md) | How does everything that must arrive survive a failed replica? |
| [Keeping bulk off the critical path](keeping-bulk-off-the-critical-path.md) | Which bytes and hops need nobody wait for? |
| [A snapshot's critical path](a-snapshots-critical-path.md) | What is the floor across a wide area, and which queues stood in its way? |
| [Between the base case and the outages](between-the-base-case-and-the-outages.md) | Who reduces the boundary system, on how many threads, and how do large equivalents travel? |
| [What a failed replica cost](what-a-failed-replica-cost.md) | Why did one pause cost seconds on real machines, and not in the simulator? |
| [Who is missing at the deadline](who-is-missing-at-the-deadline.md) | How does a refusal name exactly the centers at fault? |
| [What a hard outage costs](what-a-hard-outage-costs.md) | Where did its seconds and megabytes go on large networks, and what is shared now? |
| [Cheaper hard outages](cheaper-hard-outages.md) | How far is a hard outage from its roofline, and what halved its cost and its exchanges? |
| [A window for hard outages](a-window-for-hard-outages.md) | Why did 360 hard outages send a gigabyte, and drop connections? |
| [Where a refusal points](where-a-refusal-points.md) | How does a center find its one mistyped reading, with nothing crossing? |

## Agreement and storage

| Entry | Question |
|---|---|
| [Ballots without a leader](ledger-ballots-without-a-leader.md) | What keeps 42 proposers out of each other's way? |
| [Changing the members](changing-the-members.md) | How does a running federation admit, lose or grow a center? |
| [No wait ends in a guess](no-wait-ends-in-a-guess.md) | When may a start go on without a replica, and what did safety cost? |
| [Catching up inside a center](catching-up-inside-a-center.md) | How does a replica return on an old, empty or damaged disk? |
| [Syncing blobs and rows](syncing-blobs-and-rows.md) | Which layout on disk waits for the fewest syncs? |
| [Starting after a year](starting-after-a-year.md) | Must a start read every row first? |
| [Agreeing on removal](agreeing-on-removal.md) | What keeps one mistyped limit from erasing a center's history? |
| [A disk that fills](a-disk-that-fills.md) | How many days are left, and where do old solutions go? |
| [Reads that never go backwards](reads-that-never-go-backwards.md) | How does `latest` rise, whichever replica is asked? |

## The node

| Entry | Question |
|---|---|
| [Starting hundreds of replicas](starting-hundreds-of-replicas.md) | What grew with the square of the replicas? |
| [The transport](transport-between-replicas.md) | What carries the messages, and at what cost? |
| [Bytes and queues on a wide-area link](bytes-and-queues-on-a-wide-area-link.md) | Where does the time go when links are slow? |
| [One pace for all connections](one-pace-for-all-connections.md) | Why did 189 kB take 363 ms on an idle link? |
| [After a cut](after-a-cut.md) | Why was a replica silent for seconds on a network that had healed? |
| [Bytes and memory by design](bytes-and-memory-by-design.md) | How does an outage stay within 5 MB, and why did a federation keep growing? |
| [The heap and the workers' priority](heap-and-worker-priority.md) | Which allocator, and who yields to whom? |
| [Retiring a key](retiring-a-key.md) | How does an old key stop working, with no pause and no list to hand out? |
| [An agreed clock](an-agreed-clock.md) | What does a replica with a wrong clock take for the time? |
| [Readers and writers at one port](readers-and-writers-at-one-port.md) | How is a submission kept ahead of 512 readers? |
| [Rendering large answers](rendering-large-answers.md) | How are megabytes of JSON served in milliseconds? |

## Files and studies

| Entry | Question |
|---|---|
| [Reading files without guessing](reading-files-without-guessing.md) | Which spellings are accepted, and which are refused? |
| [Following the operator's guide](following-the-operators-guide.md) | What broke under systemd, in a renewal, or at ten times the size? |
| [Which model a replay uses](which-model-a-replay-uses.md) | What if a center's files are changed, and then put back? |
| [Where to cut a network](where-to-cut-a-network.md) | Which branches make bad ties? |
| [A synthetic operating point](synthetic-operating-point.md) | How does a drawn network get a solved state without a solver? |

## The checks

| Entry | Question |
|---|---|
| [Comparing with other solvers](comparing-with-other-solvers.md) | When two solvers differ, which is right? |
| [A continuation as the oracle](a-continuation-as-the-oracle.md) | Which root is the connected one, and where does a curve end? |
| [Auditing what crosses](auditing-what-crosses.md) | How would a leak between centers be noticed? |
| [Ledger bugs](ledger-bugs-the-checks-found.md) | What did Spin and the simulator find? |
| [The whole system, simulated](one-simulator-for-the-whole-system.md) | What did all faults at once find, and what do they miss? |
| [Replicas that are up but cannot work](replicas-that-answer-but-cannot-work.md) | What does a starting or half cut-off replica cost? |
| [An ID that nobody confirms](an-id-that-nobody-confirms.md) | How does a tie of rival submissions end? |
| [The history checker](what-the-history-checker-found.md) | What did faults on real processes find? |
| [Old disks in the history checker](old-disks-in-the-history-checker.md) | Why did 131 random faults miss a fork, and what catches it now? |
| [Planted bugs](planted-bugs.md) | Do the checks notice a bug? |
| [Tests that were changed](tests-that-were-changed.md) | Was the old test wrong, and is the new one as strict? |
| [What is kept for good](what-is-kept-for-good.md) | Which bytes of a snapshot must stay, and to how many bits? |
| [What a node adds to the solver](what-a-node-adds-to-the-solver.md) | Where does a federation spend the CPU time that the solver does not? |
| [Data of a released version](data-of-a-released-version.md) | What shows that old solutions still read the same? |
| [Checking and copying stored data](checking-and-copying-stored-data.md) | What can `verify` catch, and is a live backup safe? |
| [Files that people have](files-that-people-have.md) | What do real exports contain, and how does a cut file show? |
