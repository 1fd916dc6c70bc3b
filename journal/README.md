# Journal

One file per design decision: the problem, the options with their numbers, and what failed. The figures are those of
the day of the decision; [docs/](../docs) has the current ones. Designs that lost are in
[experiments/](../experiments).

## The solver

| Entry | Question |
|---|---|
| [Area factors and equivalents](area-factors-and-equivalents.md) | Why a bordered block LU, and not KLU? |
| [Turns by the curve's length](turns-by-the-curves-length.md) | How is a turn found in a few exchanges, and what do hard outages still cost? |
| [One closing check for outages](one-closing-check.md) | What shows that a state is connected, or where a curve first turns, and what does that cost? |
| [Five signs for the upper branch](five-signs-for-the-upper-branch.md) | How is a root shown to be upper, whatever the borders, and what does it lose? |
| [A group is one plant](a-group-is-one-plant.md) | How does remote and shared regulation fit a solver of fixed pivots, without a second rule for limits? |
| [Plants that switch](plants-that-switch.md) | How is dQ/dV of all areas' plants tested, if no area may list them? |
| [Every island](every-island.md) | How are many islands, and DC lines between them, solved by a solver of one? |
| [Which part survives](which-part-survives.md) | How is the main part found without telling loads, whatever the borders? |
| [Near equals by a public order](near-equals-by-a-public-order.md) | How are equal units and loads told apart without telling them? |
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
| [Members that go dark](members-that-go-dark.md) | Why did mild outages of small members take the general path? |
| [Sharing the test of switching plants](sharing-the-plants-test.md) | What made that test cheaper, and how far is the fast path from its roofline? |
| [A proof in place of a sweep](a-proof-in-place-of-a-sweep.md) | How crude may a bound be, and what costs more than the sweeps? |
| [Impedance by bus](impedance-by-bus.md) | Why did one weak feeder slow its whole area? |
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
| [Overload that fed itself](overload-that-fed-itself.md) | Why did a shortage of CPU stop the federation, and which changes ended that? |
| [Messages among many centers](messages-among-many-centers.md) | What did 120 centers spend on messages and connections, and why do all replicas still connect? |
| [Who is missing at the deadline](who-is-missing-at-the-deadline.md) | How does a refusal name exactly the centers at fault? |
| [What a hard outage costs](what-a-hard-outage-costs.md) | Where did its seconds and megabytes go on large networks, and what is shared now? |
| [Cheaper hard outages](cheaper-hard-outages.md) | How far is a hard outage from its roofline, and what halved its cost and its exchanges? |
| [A window for hard outages](a-window-for-hard-outages.md) | Why did 360 hard outages send a gigabyte, and drop connections? |
| [Where a refusal points](where-a-refusal-points.md) | How does a center find its one mistyped reading, with nothing crossing? |

## Agreement and storage

| Entry | Question |
|---|---|
| [Ballots without a leader](ledger-ballots-without-a-leader.md) | What keeps 42 proposers out of each other's way? |
| [The version gate](the-version-gate.md) | How does a protocol version take effect with nobody stopping, and what may a program do that lacks it? |
| [Thinning the ledger](thinning-the-ledger.md) | What went from all to all among 300 centers, and what does it cost to stop that? |
| [Changing the members](changing-the-members.md) | How does a running federation admit, lose or grow a center? |
| [No wait ends in a guess](no-wait-ends-in-a-guess.md) | When may a start go on without a replica, and what did safety cost? |
| [Catching up inside a center](catching-up-inside-a-center.md) | How does a replica return on an old, empty or damaged disk? |
| [Syncing blobs and rows](syncing-blobs-and-rows.md) | Which layout on disk waits for the fewest syncs? |
| [Large rows beside the index](large-rows.md) | Why did a lookup in the ledger read eight records, and how is that cured without rewriting a store? |
| [Starting after a year](starting-after-a-year.md) | Must a start read every row first? |
| [Agreeing on removal](agreeing-on-removal.md) | What keeps one mistyped limit from erasing a center's history? |
| [A disk that fills](a-disk-that-fills.md) | How many days are left, and where do old solutions go? |
| [Reads that never go backwards](reads-that-never-go-backwards.md) | How does `latest` rise, whichever replica is asked? |
| [Writing files durably](writing-files-durably.md) | Why did a backup to a full share pass, and what does a sync of every file cost? |
| [Lost solutions and drawn addresses](lost-solutions-and-drawn-addresses.md) | How does a center tell of what it has lost, and which addresses name a host? |

## The node

| Entry | Question |
|---|---|
| [Clients in a real control center](clients-in-a-real-control-center.md) | What do proxies, slow name servers and a low limit on files ask of the HTTP service? |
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
| [Named models](named-models.md) | How do names, switches and limits in amperes reach a solver of buses, and at what cost? |
| [Importing operators' files](importing-operators-files.md) | Which readers, and what do they misread? |
| [Settling outages, and schemes](settling-outages.md) | How do taps step across borders when no position may cross? |
| [Reading files without guessing](reading-files-without-guessing.md) | Which spellings are accepted, and which are refused? |
| [Following the operator's guide](following-the-operators-guide.md) | What broke under systemd, in a renewal, or at ten times the size? |
| [Which model a replay uses](which-model-a-replay-uses.md) | What if a center's files are changed, and then put back? |
| [Where to cut a network](where-to-cut-a-network.md) | Which branches make bad ties? |
| [A synthetic operating point](synthetic-operating-point.md) | How does a drawn network get a solved state without a solver? |

## The checks

| Entry | Question |
|---|---|
| [Folders and names](folders-and-names.md) | What was moved and renamed, what do the old words mean, and why are headers not precompiled? |
| [Comparing with other solvers](comparing-with-other-solvers.md) | When two solvers differ, which is right? |
| [A continuation as the oracle](a-continuation-as-the-oracle.md) | Which root is the connected one, and where does a curve end? |
| [One base state in every cut](one-base-state-in-every-cut.md) | Which of several legal base states is published, and how do the borders stay out of it? |
| [An oracle from limit to limit](an-oracle-from-limit-to-limit.md) | How are verdicts judged with none of the solver's rules, and what did the closing run find? |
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
| [Storing the states after outages](storing-the-states-after-outages.md) | How is a long list's detail halved without losing a bit? |
| [What the cluster adds](what-the-cluster-adds.md) | What do the heap, idle cores and polling cost on a real list, and which allocator is best? |
| [What a node adds to the solver](what-a-node-adds-to-the-solver.md) | Where does a federation spend the CPU time that the solver does not? |
| [Data of a released version](data-of-a-released-version.md) | What shows that old solutions still read the same? |
| [Checking and copying stored data](checking-and-copying-stored-data.md) | What can `verify` catch, and is a live backup safe? |
| [Files that people have](files-that-people-have.md) | What do real exports contain, and how does a cut file show? |

## Bugs

One file for each: who found it, how it showed, its cause, the fix and its test.

| Bug | In short |
|---|---|
| [a-blob-takes-the-reserve](a-blob-takes-the-reserve.md) | A blob took the rows' reserve |
| [a-coupler-on-a-feeder](a-coupler-on-a-feeder.md) | A state that was stored whole kept the error of a coupler's rounding |
| [idle-equipment-and-negative-load](idle-equipment-and-negative-load.md) | Dead equipment raised an alarm, and a lost infeed was lost load |
| [batches-that-waited-behind-hard-outages](batches-that-waited-behind-hard-outages.md) | Large snapshots were late, though their hard outages were cut short |
| [abandoned-work-locks-out-submissions](abandoned-work-locks-out-submissions.md) | Work for refused snapshots locked out submissions |
| [absent-sibling-seconds-a-fast-clock](absent-sibling-seconds-a-fast-clock.md) | An absent sibling seconds a fast clock |
| [amendment-beside-damage-ends-the-replica](amendment-beside-damage-ends-the-replica.md) | A replica that lost its database at an amendment took itself for replaced |
| [amendment-stops-a-center-whose-survivors-were-both-excused](amendment-stops-a-center-whose-survivors-were-both-excused.md) | An amendment stopped a center whose dead replica had excused both siblings |
| [amendment-stops-a-center-with-one-dead-replica](amendment-stops-a-center-with-one-dead-replica.md) | An amendment stopped a center whose dead replica had excused a sibling |
| [amendment-switches-all-tokens-at-once](amendment-switches-all-tokens-at-once.md) | An amendment switched all of a center's tokens at once |
| [amendment-with-a-dead-replica-in-most-centers](amendment-with-a-dead-replica-in-most-centers.md) | An amendment stopped a federation in which most centers lacked a replica |
| [approval-says-drop-while-it-adds](approval-says-drop-while-it-adds.md) | An approval said "drops" for an amendment that brought an authority back |
| [archive-fails-verify-when-detail-expires](archive-fails-verify-when-detail-expires.md) | `verify` failed a sound archive whose detail had expired during the run |
| [archive-ledger-goes-back](archive-ledger-goes-back.md) | `archive` replaced its ledger with a shorter one |
| [archive-of-a-sibling-counts-as-a-copy](archive-of-a-sibling-counts-as-a-copy.md) | A sibling's archive counted as a replica's own copy |
| [archive-under-an-old-replica](archive-under-an-old-replica.md) | archive took solutions away from a replica that still ran 0.3.0 |
| [areas-on-references-of-their-own-refused](areas-on-references-of-their-own-refused.md) | Models whose angles had different references could be refused |
| [backlog-of-refusals-is-late](backlog-of-refusals-is-late.md) | A backlog of refusals came late |
| [backup-lacks-a-just-confirmed-model](backup-lacks-a-just-confirmed-model.md) | A backup lacked a model that had just been confirmed |
| [backup-of-a-parted-replica-is-called-whole](backup-of-a-parted-replica-is-called-whole.md) | A backup of a parted replica was called whole |
| [backup-of-a-replica-that-cannot-write](backup-of-a-replica-that-cannot-write.md) | A backup of a read-only disk was called whole |
| [backup-takes-a-running-replica-for-stopped](backup-takes-a-running-replica-for-stopped.md) | `backup` took a replica that gave no answer for a stopped one |
| [backups-before-an-amendment-never-start](backups-before-an-amendment-never-start.md) | Backups from before an amendment never started |
| [branch-into-itself-corrupts-the-heap](branch-into-itself-corrupts-the-heap.md) | A branch into itself wrote past a heap block |
| [branch-into-itself-kills-a-center](branch-into-itself-kills-a-center.md) | A branch into itself killed every replica of a center |
| [browsers-trust-a-retired-key](browsers-trust-a-retired-key.md) | Browsers trust a retired key |
| [busy-replica-falls-behind-its-sockets](busy-replica-falls-behind-its-sockets.md) | A busy replica read too few frames, and its center seemed to have no majority |
| [capacitor-across-the-border-refused-again](capacitor-across-the-border-refused-again.md) | A series capacitor across the border got a snapshot refused |
| [card-carries-no-dc-lines](card-carries-no-dc-lines.md) | A card carried no DC lines |
| [case145-at-light-load-refused](case145-at-light-load-refused.md) | `case145` with less than its load was refused |
| [catch-up-crawls-beside-a-hanging-disk](catch-up-crawls-beside-a-hanging-disk.md) | A start crawled beside a hanging disk |
| [catch-up-loops-beside-a-disk-that-begins-to-hang](catch-up-loops-beside-a-disk-that-begins-to-hang.md) | A start went round in circles beside a disk that had just begun to hang |
| [catch-up-never-ends-on-a-slow-link](catch-up-never-ends-on-a-slow-link.md) | Catching up never ended on a slow link |
| [changelog-lacks-two-new-refusals](changelog-lacks-two-new-refusals.md) | The changelog lacked two new refusals |
| [circulating-flow-published](circulating-flow-published.md) | A state with power circulating round a ring was published |
| [client-leads](client-leads.md) | Leads on the clients |
| [closed-tie-published-past-a-right-angle](closed-tie-published-past-a-right-angle.md) | A closed tie was published past a right angle |
| [collapse-that-no-center-names](collapse-that-no-center-names.md) | A collapse that no center names |
| [collapse-though-a-solution-lies-beyond](collapse-though-a-solution-lies-beyond.md) | A verdict depended on the other outages in the list |
| [collapses-flood-the-links-of-a-small-network](collapses-flood-the-links-of-a-small-network.md) | Nothing bounded the work of a snapshot's hard outages |
| [comma-still-splits-a-number](comma-still-splits-a-number.md) | A comma still split a number |
| [confirmed-submission-refused-after-amendment](confirmed-submission-refused-after-amendment.md) | An amendment made a confirmed submission invalid |
| [conflict-becomes-a-tie](conflict-becomes-a-tie.md) | A 409 became a 410 |
| [conflict-with-a-lost-rival-becomes-a-tie](conflict-with-a-lost-rival-becomes-a-tie.md) | A 409 becomes a 410 when its rival is lost |
| [connection-stuck-when-the-route-becomes-near](connection-stuck-when-the-route-becomes-near.md) | A connection stuck when its route became near |
| [console-drops-the-refusal-banner](console-drops-the-refusal-banner.md) | The console dropped the banner of a refusal |
| [console-keeps-another-historys-findings](console-keeps-another-historys-findings.md) | The console kept another history's findings |
| [console-no-banner-for-dark-island](console-no-banner-for-dark-island.md) | The console had no banner for a dark island |
| [console-withholds-a-solution-for-the-one-before](console-withholds-a-solution-for-the-one-before.md) | The console withheld a solution for the one before |
| [continent-is-late-after-the-fixes](continent-is-late-after-the-fixes.md) | The fixes made `continent-250k` miss its deadline |
| [converter-starts-to-hold-voltage](converter-starts-to-hold-voltage.md) | Outages ignored a DC setpoint that only the snapshot gave |
| [coupler-on-the-feeder-still-inexact](coupler-on-the-feeder-still-inexact.md) | A feeder with a coupler of no impedance on one of its own buses is inexact |
| [coupler-widens-a-feeders-tolerance](coupler-widens-a-feeders-tolerance.md) | A coupler of no impedance widened the tolerance of a feeder |
| [crashed-old-machine-ousts-its-successor](crashed-old-machine-ousts-its-successor.md) | A replaced machine that systemd starts again ousts its successor |
| [cut-collapses-the-pace](cut-collapses-the-pace.md) | A cut to some peers collapsed the pace to all others |
| [cut-off-center-stays-pending](cut-off-center-stays-pending.md) | A cut-off center showed an overdue snapshot as pending |
| [damage-undoes-a-stop](damage-undoes-a-stop.md) | A replica that was told to stop restarted itself |
| [damaged-blob-header-takes-two-gigabytes](damaged-blob-header-takes-two-gigabytes.md) | A damaged header took two gigabytes |
| [damaged-center-key-goes-unnoticed](damaged-center-key-goes-unnoticed.md) | A replica with a damaged center key was healthy |
| [damaged-mat-file-takes-much-memory](damaged-mat-file-takes-much-memory.md) | A damaged MAT file took much memory |
| [damaged-row-stops-a-running-replica](damaged-row-stops-a-running-replica.md) | A damaged row stopped a running replica |
| [dataframe-end-row-not-as-documented](dataframe-end-row-not-as-documented.md) | A DataFrame's end row was not judged as documented |
| [dataframe-reads-1104-as-1](dataframe-reads-1104-as-1.md) | A DataFrame turned 1,104 into 1 |
| [dataframe-rows-after-end](dataframe-rows-after-end.md) | A DataFrame with rows after its end was taken |
| [dataframe-skips-file-rules](dataframe-skips-file-rules.md) | A DataFrame's text was not judged as a file's |
| [debug-switch-turns-the-tolerances-off](debug-switch-turns-the-tolerances-off.md) | A stray switch turned the narrow tolerances off |
| [delayed-registration-puts-an-old-model-back](delayed-registration-puts-an-old-model-back.md) | A delayed registration puts an old model back |
| [ditto-marks-swallow-rows](ditto-marks-swallow-rows.md) | Ditto marks swallowed rows |
| [down-center-locked-out-by-new-authorities](down-center-locked-out-by-new-authorities.md) | A center that missed the new authorities of all others could not rejoin by itself |
| [down-misses-a-linked-center](down-misses-a-linked-center.md) | `down` left running the replicas of a center whose folder is a link |
| [down-replica-locked-out-by-new-authority](down-replica-locked-out-by-new-authority.md) | A replica that missed a change of authority could never return |
| [dropped-packets-stay-in-flight](dropped-packets-stay-in-flight.md) | Packets that the machine's own queue dropped stayed in flight for ever |
| [earlier-snapshot-still-chooses-the-root](earlier-snapshot-still-chooses-the-root.md) | One snapshot still chose between two sound roots |
| [emptied-replica-copies-a-strays-ledger](emptied-replica-copies-a-strays-ledger.md) | An emptied replica copied the ledger of a stray |
| [event-stream-opens-without-an-id](event-stream-opens-without-an-id.md) | A stream that broke before its first event lost outcomes |
| [events-stall-at-parted-replica](events-stall-at-parted-replica.md) | The event stream went silent at a parted replica |
| [every-collapse-seeks-a-root-beyond](every-collapse-seeks-a-root-beyond.md) | Most collapses of a large network were searched for a root beyond |
| [export-exit-codes](export-exit-codes.md) | export gave the wrong exit codes |
| [export-hides-age-and-unsolved-island](export-hides-age-and-unsolved-island.md) | export hid a solution's age, and an island with no solution |
| [export-with-iron-losses-solves-elsewhere](export-with-iron-losses-solves-elsewhere.md) | An export with iron losses solved to other voltages |
| [export-with-zero-impedance-unsolvable](export-with-zero-impedance-unsolvable.md) | An export with a zero impedance could not be solved |
| [faint-falls-of-voltage](faint-falls-of-voltage.md) | Three mistakes in what a faint fall of voltage shows |
| [false-collapse-depends-on-earlier-snapshots](false-collapse-depends-on-earlier-snapshots.md) | A nose is probed before it counts |
| [file-cut-inside-its-last-number-is-taken](file-cut-inside-its-last-number-is-taken.md) | A file cut inside its last number was taken |
| [first-of-two-joined-files-dropped](first-of-two-joined-files-dropped.md) | The first of two joined files was dropped |
| [flat-model-with-a-dy5-transformer-refused](flat-model-with-a-dy5-transformer-refused.md) | A flat model with a vector group and a phase shifter was refused |
| [flipped-log-bit-after-a-checkpoint-gives-404](flipped-log-bit-after-a-checkpoint-gives-404.md) | A flipped bit in the log left a mixture of pages |
| [folder-emptied-under-a-running-replica](folder-emptied-under-a-running-replica.md) | A replica whose folder was emptied under it stayed healthy, and empty |
| [forgotten-tenure-makes-a-move-again](forgotten-tenure-makes-a-move-again.md) | A tenure that a start could not learn was never ended |
| [founders-with-other-settings-look-healthy](founders-with-other-settings-look-healthy.md) | Founders with different charters looked healthy |
| [full-disks-take-latest-away](full-disks-take-latest-away.md) | Full disks took `latest` away |
| [full-disks-that-differ-never-restart](full-disks-that-differ-never-restart.md) | Disks that filled a snapshot apart never became healthy again |
| [full-minority-stalls-all-after-an-amendment](full-minority-stalls-all-after-an-amendment.md) | Replicas that could not store an amendment got every snapshot refused |
| [full-old-machine-never-exits](full-old-machine-never-exits.md) | A replaced machine with a full disk never exits |
| [full-replica-fetches-blobs-again](full-replica-fetches-blobs-again.md) | A full replica fetched the same blobs again and again |
| [gaps-in-the-checks](gaps-in-the-checks.md) | Gaps in the checks, and which are closed |
| [going-back-past-a-new-authority](going-back-past-a-new-authority.md) | Backups from before a change of authority did not bring the federation back |
| [growth-waits-for-one-dead-replica](growth-waits-for-one-dead-replica.md) | A growth waited for one dead replica |
| [haste-publishes-a-solvable-island-as-unsolved](haste-publishes-a-solvable-island-as-unsolved.md) | A search that the clock had ended passed for a whole one |
| [hdf5-mat-file-with-many-names-refused](hdf5-mat-file-with-many-names-refused.md) | A MAT file of version 7.3 with many names is refused |
| [healthy-after-announcing-a-restart](healthy-after-announcing-a-restart.md) | A replica said that it was healthy after it had found its folder emptied |
| [heavy-readings-end-as-late](heavy-readings-end-as-late.md) | Readings that are only somewhat too heavy are refused as `late` |
| [huge-angle-makes-outages-unreadable](huge-angle-makes-outages-unreadable.md) | A huge reference angle made outages unreadable |
| [huge-pmax-loses-its-room-down](huge-pmax-loses-its-room-down.md) | A unit with a huge PMAX lost its room to go down |
| [hung-disk-stays-healthy-and-never-answers](hung-disk-stays-healthy-and-never-answers.md) | A replica whose disk hung never answered a read |
| [idle-midpoint-hides-the-lower-branch](idle-midpoint-hides-the-lower-branch.md) | An idle bus hid the lower branch |
| [impossible-readings-end-as-late](impossible-readings-end-as-late.md) | Readings with no solution were refused as `late` |
| [incomplete-is-pending-again-after-a-restart](incomplete-is-pending-again-after-a-restart.md) | An incomplete snapshot was pending again after a restart |
| [inodes-run-out-unseen](inodes-run-out-unseen.md) | The disk ran out of inodes unseen |
| [iron-losses-stay-when-a-transformer-opens](iron-losses-stay-when-a-transformer-opens.md) | Iron losses stayed when a transformer opened |
| [large-database-votes-unchecked](large-database-votes-unchecked.md) | A large database voted before it was checked |
| [large-outages-exhaust-memory](large-outages-exhaust-memory.md) | Outages of many rows exhausted a replica's memory |
| [largest-number-as-pmax](largest-number-as-pmax.md) | A huge PMAX got the snapshot refused |
| [largest-number-as-reactive-limit](largest-number-as-reactive-limit.md) | A huge reactive limit gave a unit 0 MVAr |
| [last-regulating-unit-lost](last-regulating-unit-lost.md) | The loss of the last unit that holds a voltage |
| [last-regulating-unit-lost-in-large-areas](last-regulating-unit-lost-in-large-areas.md) | The loss of the last regulating unit, in long steps |
| [last-regulating-unit-lost-still-unsolved](last-regulating-unit-lost-still-unsolved.md) | Losing the last regulating unit still left outages unsolved |
| [last-solution-restarts-the-fresh-search](last-solution-restarts-the-fresh-search.md) | The search from the last solution could restart the fresh one |
| [last-state-404-in-another-island](last-state-404-in-another-island.md) | A collapse's last state was 404 in another island |
| [last-state-misreports-reactive-output](last-state-misreports-reactive-output.md) | A last state showed reserve that a plant lacked |
| [last-state-out-of-balance-at-the-ties](last-state-out-of-balance-at-the-ties.md) | A collapse's last state was out of balance at the ties |
| [last-state-share-null-at-a-dark-owner](last-state-share-null-at-a-dark-owner.md) | A last state had no share at its dark owner |
| [late-refusal-forgets-its-stage](late-refusal-forgets-its-stage.md) | A refusal after a blackout blamed the submissions, and named nobody |
| [leads-in-the-operators-commands](leads-in-the-operators-commands.md) | Leads in the operator's commands |
| [leads-on-rounds-and-links](leads-on-rounds-and-links.md) | Three leads on rounds and links that were ruled out |
| [leads-on-starts-and-health](leads-on-starts-and-health.md) | Leads on starts and health that were ruled out |
| [leaver-goes-on-serving](leaver-goes-on-serving.md) | A center that had left went on serving |
| [leaver-that-was-down-goes-on-serving](leaver-that-was-down-goes-on-serving.md) | A center that was down when it left went on serving |
| [ledger-fetches-flood-a-slow-link](ledger-fetches-flood-a-slow-link.md) | Fetches of the ledger flooded a slow link |
| [light-load-outage-called-a-collapse](light-load-outage-called-a-collapse.md) | At light load, an outage that raises the voltages was called a collapse |
| [lockstep-at-noses-fills-the-cycle](lockstep-at-noses-fills-the-cycle.md) | Lockstep at doubtful noses fills the cycle |
| [lone-refusal-is-pending-again](lone-refusal-is-pending-again.md) | A snapshot that was refused alone is pending again |
| [long-full-minority-refuses-snapshots](long-full-minority-refuses-snapshots.md) | Disks that stayed full got snapshots refused |
| [long-searches-make-far-snapshots-late](long-searches-make-far-snapshots-late.md) | One outage's search could cost the whole snapshot |
| [losses-listed-under-a-collapse](losses-listed-under-a-collapse.md) | A collapse listed part of its dark load |
| [lost-archive-still-counted-as-held](lost-archive-still-counted-as-held.md) | A lost archive still counted as held |
| [lost-load-cancelled-by-embedded-generation](lost-load-cancelled-by-embedded-generation.md) | Embedded generation cancels lost load |
| [low-id-stays-pending-past-the-deadline](low-id-stays-pending-past-the-deadline.md) | A low ID stayed pending past its deadline |
| [low-root-published-and-kept](low-root-published-and-kept.md) | One rule for accepting a root |
| [low-root-with-every-plant-at-qmax](low-root-with-every-plant-at-qmax.md) | A low root with every plant at QMAX |
| [lower-branch-published-after-a-unit-trips](lower-branch-published-after-a-unit-trips.md) | A lower root was published after a unit tripped |
| [lower-root-short-of-a-right-angle](lower-root-short-of-a-right-angle.md) | A lower root was published short of a right angle |
| [machines-never-learn-of-a-moved-replica](machines-never-learn-of-a-moved-replica.md) | Commands on a replica's machine went to old addresses |
| [malformed-message-stops-replicas](malformed-message-stops-replicas.md) | One malformed message stopped every replica that got it |
| [many-violations-hide-the-whole-area](many-violations-hide-the-whole-area.md) | Too many violations hid the whole area |
| [margin-depends-on-the-last-snapshot](margin-depends-on-the-last-snapshot.md) | A margin of 0 for 0.41 |
| [margin-of-a-large-network-passes-a-turn](margin-of-a-large-network-passes-a-turn.md) | A large network's long steps can pass over a turn |
| [margin-out-without-a-series-capacitor](margin-out-without-a-series-capacitor.md) | An update of a Jacobian gave the determinant the wrong sign |
| [margin-too-high-on-a-low-power-feeder](margin-too-high-on-a-low-power-feeder.md) | A feeder of little power got a margin past its nose |
| [margin-too-low-in-long-steps](margin-too-low-in-long-steps.md) | A margin was cut to fit a last state far before the nose |
| [margin-wrong-without-series-capacitors](margin-wrong-without-series-capacitors.md) | Long steps passed the first nose in networks of plain lines |
| [mat-73-with-cells-of-structures-refused](mat-73-with-cells-of-structures-refused.md) | A MAT file of version 7.3 with cells of structures was refused |
| [mat-of-loose-tables-with-order-refused](mat-of-loose-tables-with-order-refused.md) | The `order` of a solved case was taken for the case |
| [mat-refused-for-a-sparse-matrix-beside](mat-refused-for-a-sparse-matrix-beside.md) | A MAT file was refused for a sparse matrix beside the case |
| [mat-table-object-read-as-empty](mat-table-object-read-as-empty.md) | A MATLAB `table` in a case was read as empty |
| [mat-with-strings-refused-as-damaged](mat-with-strings-refused-as-damaged.md) | A sound MAT file with a MATLAB string was refused as damaged |
| [mat-zeroed-last-table-dropped](mat-zeroed-last-table-dropped.md) | A last table that had lost its name was dropped |
| [meshed-feeders-all-take-the-general-path](meshed-feeders-all-take-the-general-path.md) | Rings of cables sent nearly every outage down the general path |
| [metrics-mislead-after-a-start](metrics-mislead-after-a-start.md) | The metrics misled after a start |
| [metrics-scrape-crashes-replica](metrics-scrape-crashes-replica.md) | A scrape of /metrics crashed the replica |
| [metrics-scrape-gives-torn-solution](metrics-scrape-gives-torn-solution.md) | A scrape of /metrics tore a solution |
| [minor-island-published-on-the-lower-branch](minor-island-published-on-the-lower-branch.md) | A minor island on the lower branch |
| [mishaps-in-the-history-checker](mishaps-in-the-history-checker.md) | An operator's mishaps in the history checker |
| [misnamed-study-files-skipped](misnamed-study-files-skipped.md) | Files with another extension were skipped |
| [model-in-force-only-in-the-archive](model-in-force-only-in-the-archive.md) | The model in force lived only in the archive |
| [monitor-starves-a-backup](monitor-starves-a-backup.md) | A monitor starved a backup |
| [near-nose-feeder-hides-a-lower-root](near-nose-feeder-hides-a-lower-root.md) | A feeder near its nose hid another's lower root |
| [negative-conductance-publishes-a-lower-root](negative-conductance-publishes-a-lower-root.md) | Making up a shunt's draw hid a lower root |
| [neighbours-disk-is-taken-for-own](neighbours-disk-is-taken-for-own.md) | A replica ran on another center's data folder |
| [new-disk-behind-a-link-counts-as-a-move](new-disk-behind-a-link-counts-as-a-move.md) | A new disk behind a symbolic link counted as a move |
| [new-disk-restarted-twice-extends-the-deadline](new-disk-restarted-twice-extends-the-deadline.md) | A new disk that was restarted while it waited extended a deadline |
| [new-federation-adopts-a-leftover-disk](new-federation-adopts-a-leftover-disk.md) | A new federation adopted the history of one leftover disk |
| [no-certificate-during-a-change-of-authority](no-certificate-during-a-change-of-authority.md) | No certificate can be issued while a new authority awaits adoption |
| [no-replica-fit-to-combine](no-replica-fit-to-combine.md) | With no replica fit to combine, one was read from past the end of the list |
| [no-warning-of-a-filling-disk](no-warning-of-a-filling-disk.md) | No warning of a filling disk |
| [nose-at-a-flat-curve-is-a-switchback](nose-at-a-flat-curve-is-a-switchback.md) | A false collapse where the search of limit states ended too soon |
| [nose-at-a-voltage-too-low-to-follow](nose-at-a-voltage-too-low-to-follow.md) | A margin named the share at which a voltage reached 0.05 pu |
| [nose-rests-on-the-first-long-step](nose-rests-on-the-first-long-step.md) | The first long step crossed to another branch, and that passed for a nose |
| [not-saved-submission-is-published](not-saved-submission-is-published.md) | A submission that was told "not saved" was published |
| [octave-blocks-misread](octave-blocks-misread.md) | Octave's blocks were misread |
| [old-backup-revives-a-move](old-backup-revives-a-move.md) | A backup from before a sibling's move made that sibling wait again |
| [old-charter-file-makes-latest-go-back](old-charter-file-makes-latest-go-back.md) | A folder from before a center grew made `latest` go back |
| [old-solution-changes-when-a-center-joins](old-solution-changes-when-a-center-joins.md) | A solution read differently once a center joined |
| [old-tokens-work-until-a-restart](old-tokens-work-until-a-restart.md) | Old tokens worked until a restart |
| [one-cut-link-stalls-every-exchange](one-cut-link-stalls-every-exchange.md) | One cut link stalled every exchange |
| [one-overdue-replica-refuses-for-its-center](one-overdue-replica-refuses-for-its-center.md) | One replica with a fast clock refused a snapshot for its center |
| [one-read-exhausts-memory](one-read-exhausts-memory.md) | One read exhausted the memory |
| [one-regulating-unit-base-case-refused](one-regulating-unit-base-case-refused.md) | Few units with little reactive range got solvable cases refused |
| [one-slow-clock-refuses-a-snapshot](one-slow-clock-refuses-a-snapshot.md) | One slow clock refused a snapshot |
| [open-line-with-charging-refuses-snapshot](open-line-with-charging-refuses-snapshot.md) | A line opened by its reactance got every snapshot refused |
| [operators-folder-never-gets-the-charter](operators-folder-never-gets-the-charter.md) | The operator's folder never learned an adopted charter |
| [outage-angles-out-by-four-tolerances](outage-angles-out-by-four-tolerances.md) | Solved outages were four tolerances out at the far end of a long area |
| [outage-inexact-behind-a-reserve-tie](outage-inexact-behind-a-reserve-tie.md) | A bus that hangs on weak ties was solved 5e-4 pu from exact |
| [outage-inexact-on-low-voltage-feeders](outage-inexact-on-low-voltage-feeders.md) | Outages on a low-voltage feeder were 17 tolerances out |
| [outage-inexact-with-little-headroom](outage-inexact-with-little-headroom.md) | A solved outage was inexact where one unit had all the headroom |
| [outage-of-a-weak-area-cannot-be-read](outage-of-a-weak-area-cannot-be-read.md) | A solved outage of a weak area with no tie cannot be read |
| [outage-unreadable-beside-a-dummy-branch](outage-unreadable-beside-a-dummy-branch.md) | Outages could not be read beside a dummy branch |
| [outage-view-loses-gave-way](outage-view-loses-gave-way.md) | An outage's view lost the buses that gave way |
| [own-half-of-a-compensated-tie-refused](own-half-of-a-compensated-tie-refused.md) | Unequal halves of a tie got a snapshot refused |
| [pack-split-and-backup-leads](pack-split-and-backup-leads.md) | Three small faults of pack, split and backup |
| [parted-replica-refuses-old-solutions](parted-replica-refuses-old-solutions.md) | A parted replica refused its old solutions |
| [passed-over-disk-wedges-and-aborts-siblings](passed-over-disk-wedges-and-aborts-siblings.md) | A passed-over disk wedged its siblings, and made them abort |
| [passed-over-disk-with-the-same-ledger](passed-over-disk-with-the-same-ledger.md) | A passed-over disk displaced a submission that was published later |
| [paused-replica-and-a-new-disk-extend-the-deadline](paused-replica-and-a-new-disk-extend-the-deadline.md) | A new disk took a paused replica's late deadline |
| [paused-replica-extends-the-deadline](paused-replica-extends-the-deadline.md) | A paused replica gave a snapshot a new deadline |
| [paused-replica-puts-an-old-model-back](paused-replica-puts-an-old-model-back.md) | A paused replica put an old model back |
| [pending-snapshot-solved-with-swapped-limits](pending-snapshot-solved-with-swapped-limits.md) | An amendment put senseless limits of a pending snapshot in use |
| [propped-up-low-bus-refused](propped-up-low-bus-refused.md) | A low bus that a plant props up was taken for the lower branch |
| [python-client-fails-at-an-empty-struct](python-client-fails-at-an-empty-struct.md) | The Python client failed at a structure with no fields |
| [python-client-registers-the-other-case](python-client-registers-the-other-case.md) | A case with an odd `bus` gave way to another in the same file |
| [python-client-spells-out-a-dense-matrix](python-client-spells-out-a-dense-matrix.md) | The Python client wrote out an unused full matrix |
| [python-client-spells-out-unused-matrices](python-client-spells-out-unused-matrices.md) | The Python client wrote out every cell of a sparse matrix |
| [python-mat-drops-fields](python-mat-drops-fields.md) | The Python client dropped a MAT file's fields |
| [python-wait-blames-the-healthy-centers](python-wait-blames-the-healthy-centers.md) | The Python client blamed the healthy centers |
| [read-error-at-a-start-erases-the-store](read-error-at-a-start-erases-the-store.md) | One failed read at a start erased the store |
| [read-error-sets-every-blob-aside](read-error-sets-every-blob-aside.md) | A second of read errors set every blob aside |
| [refusal-names-healthy-centers](refusal-names-healthy-centers.md) | A center that was cut off got the healthy ones named |
| [refusal-names-nobody-after-restarts](refusal-names-nobody-after-restarts.md) | A refusal named nobody after restarts |
| [refusal-reason-depends-on-earlier-snapshots](refusal-reason-depends-on-earlier-snapshots.md) | The reason for a refusal depended on earlier snapshots |
| [refusals-starve-new-snapshots](refusals-starve-new-snapshots.md) | Old refusals starved new snapshots |
| [refused-model-keeps-full-replicas-from-starting](refused-model-keeps-full-replicas-from-starting.md) | A model that got 507 kept full replicas from starting |
| [remote-plants-trip-called-a-collapse](remote-plants-trip-called-a-collapse.md) | The trip of a remote plant was called a collapse |
| [renewal-shuts-out-a-running-replica](renewal-shuts-out-a-running-replica.md) | A renewal shuts out a replica that is still running |
| [repeat-refused-under-new-settings](repeat-refused-under-new-settings.md) | A repeat was refused under new settings |
| [replaced-machine-returns](replaced-machine-returns.md) | A replaced machine came back, and voted beside its replacement |
| [replaced-machine-serves-an-old-latest](replaced-machine-serves-an-old-latest.md) | A machine that was replaced while cut off gives an old `latest` |
| [replay-blames-the-healthy-centers](replay-blames-the-healthy-centers.md) | The commands blamed the healthy centers |
| [replay-keeps-the-old-model](replay-keeps-the-old-model.md) | A running replay kept a replaced model |
| [replay-loses-its-model-at-a-parted-replica](replay-loses-its-model-at-a-parted-replica.md) | replay lost its model at a parted replica |
| [replay-passes-over-a-reloaded-model](replay-passes-over-a-reloaded-model.md) | replay passed over a model that was loaded again |
| [replay-solves-a-withdrawn-model](replay-solves-a-withdrawn-model.md) | replay solved a model that had been taken back |
| [reread-model-passed-over-after-a-restore](reread-model-passed-over-after-a-restore.md) | After an upgrade and a restore, `up` passed over the lost newest model |
| [resealed-solution-dropped-as-duplicate](resealed-solution-dropped-as-duplicate.md) | A solution that was sealed again was dropped as a duplicate |
| [reserve-feed-escapes-the-narrow-tolerance](reserve-feed-escapes-the-narrow-tolerance.md) | A board on its reserve cable was 50 tolerances out |
| [reserve-tie-escapes-the-narrow-tolerance](reserve-tie-escapes-the-narrow-tolerance.md) | A feeder left on a neighbour's cable was solved 0.005 pu from exact |
| [resistive-branch-beside-a-shifter-refuses-snapshot](resistive-branch-beside-a-shifter-refuses-snapshot.md) | A weak resistive branch beside a shifter got a snapshot refused |
| [restart-puts-a-replaced-model-back](restart-puts-a-replaced-model-back.md) | A restart put a replaced model back |
| [restart-strands-a-connection](restart-strands-a-connection.md) | A replica that restarted itself left a client waiting for ever |
| [restarted-center-blamed-by-woken-ones](restarted-center-blamed-by-woken-ones.md) | A restarted center is blamed by centers that wake |
| [restore-loses-a-rollback](restore-loses-a-rollback.md) | A restore lost a rollback, and `up` did not make it again |
| [restore-marks-missing-blobs-as-held](restore-marks-missing-blobs-as-held.md) | `restore` left missing blobs marked as held |
| [restored-center-confirms-other-readings](restored-center-confirms-other-readings.md) | A restored center confirmed other readings for a published ID |
| [restored-center-waits-at-every-later-start](restored-center-waits-at-every-later-start.md) | After a restore, every start without a sibling waited |
| [retention-cannot-free-a-full-disk](retention-cannot-free-a-full-disk.md) | Retention could not free a full disk |
| [retention-erases-solutions-that-fit](retention-erases-solutions-that-fit.md) | Two retention limits erased solutions that fitted both |
| [retired-key-gets-the-new-token](retired-key-gets-the-new-token.md) | The commands sent the new token to a retired key |
| [retired-key-let-in-by-a-returning-replica](retired-key-let-in-by-a-returning-replica.md) | A replica that had missed a retirement let the old key in |
| [retired-key-taken-until-the-news-arrives](retired-key-taken-until-the-news-arrives.md) | A returning replica took a retired key until it heard better |
| [retirement-never-reaches-a-replica](retirement-never-reaches-a-replica.md) | A retirement that never reaches a replica |
| [returning-replica-never-vouched-for](returning-replica-never-vouched-for.md) | A replica that missed every change of authority takes no sibling |
| [reused-roster-gives-false-410](reused-roster-gives-false-410.md) | A reused roster gave a false 410 |
| [ring-of-resistive-breakers-refused](ring-of-resistive-breakers-refused.md) | A ring bus of resistive breakers is refused |
| [rival-submissions-both-fail](rival-submissions-both-fail.md) | Two rival submissions both failed |
| [rivals-blame-one-full-disk](rivals-blame-one-full-disk.md) | Rival submissions got 507 beside one full disk |
| [rollback-at-an-upgrade-is-passed-over](rollback-at-an-upgrade-is-passed-over.md) | A rollback at an upgrade was passed over |
| [rollback-beside-old-replicas-is-passed-over](rollback-beside-old-replicas-is-passed-over.md) | A rollback beside an earlier release's replicas was passed over |
| [rows-above-the-header-dropped](rows-above-the-header-dropped.md) | Rows above the header were dropped |
| [sanitizers](sanitizers.md) | Runs under the sanitizers |
| [seal-request-overtakes-a-manifest](seal-request-overtakes-a-manifest.md) | A seal's request overtook a manifest |
| [second-reading-of-changed-tests](second-reading-of-changed-tests.md) | A second reading of the tests changed since 6a32d80 |
| [second-reading-of-controls-and-speed](second-reading-of-controls-and-speed.md) | A second reading of the tests and bounds changed since 14755bd |
| [self-restart-trips-over-the-running-rm](self-restart-trips-over-the-running-rm.md) | A replica restarted into the removal of its folder, and exited |
| [series-compensated-line-taken-for-the-lower-branch](series-compensated-line-taken-for-the-lower-branch.md) | A series-compensated line was taken for the lower branch |
| [short-lines-and-no-constant-power-load](short-lines-and-no-constant-power-load.md) | Short lines were wrong where all load is shunts |
| [shortfall-solved-in-a-small-island](shortfall-solved-in-a-small-island.md) | A small island that lacked power was solved |
| [shown-solution-denied-by-healthy-siblings](shown-solution-denied-by-healthy-siblings.md) | A solution was shown, and healthy siblings denied it |
| [siblings-share-one-archive](siblings-share-one-archive.md) | Siblings that archived at the same moment shared one archive |
| [side-searches-spend-the-snapshots-budget](side-searches-spend-the-snapshots-budget.md) | Wide groups lose collapses, and double the memory |
| [sigterm-lost-at-an-amendment](sigterm-lost-at-an-amendment.md) | A SIGTERM was lost at an amendment |
| [six-console-tabs-freeze](six-console-tabs-freeze.md) | Six tabs of the console froze |
| [slack-range-gives-away-a-unit](slack-range-gives-away-a-unit.md) | The slack's range gave away a unit |
| [snapshots-folder-with-a-capital-passed-over](snapshots-folder-with-a-capital-passed-over.md) | A folder named `Snapshots` is passed over |
| [solutions-lost-digits](solutions-lost-digits.md) | Solutions were not in full precision |
| [solvable-base-case-refused-between-two-roots](solvable-base-case-refused-between-two-roots.md) | A base case between two sound roots was refused |
| [solvable-outage-left-undetermined](solvable-outage-left-undetermined.md) | A solvable outage was left undetermined among others |
| [solvable-outage-undetermined-by-the-cut](solvable-outage-undetermined-by-the-cut.md) | A solvable outage left undetermined by the cut |
| [sound-peers-called-malformed](sound-peers-called-malformed.md) | Sound peers were called malformed |
| [sound-snapshots-refused-for-ever](sound-snapshots-refused-for-ever.md) | Sound snapshots refused for ever |
| [stale-charter-hides-why-a-restore-fails](stale-charter-hides-why-a-restore-fails.md) | A stale charter hides why a restore fails |
| [stale-opinion-erases-solutions](stale-opinion-erases-solutions.md) | Two wrong limits that never met erased a solution |
| [stalled-peer-is-dropped](stalled-peer-is-dropped.md) | A live peer that stalled for 5 s was dropped |
| [stalled-removal-leaves-a-healthy-replica-without-blobs](stalled-removal-leaves-a-healthy-replica-without-blobs.md) | A stalled removal left a healthy replica without blobs |
| [standby-dc-line-with-swapped-limits](standby-dc-line-with-swapped-limits.md) | A standby DC line with swapped limits was published out of balance |
| [star-point-hides-the-lower-branch-again](star-point-hides-the-lower-branch-again.md) | Any negative reactance let an idle bus hide the lower branch |
| [start-waits-for-dead-machines](start-waits-for-dead-machines.md) | A start waits for dead machines |
| [stated-size-of-a-list-takes-all-memory](stated-size-of-a-list-takes-all-memory.md) | The stated size of a rounded list took all memory |
| [status-hides-misplaced-keys](status-hides-misplaced-keys.md) | status hid a sibling's warnings |
| [steering-fields-cross-in-every-snapshot](steering-fields-cross-in-every-snapshot.md) | Some fields that only steer a solve still cross |
| [stray-disk-overwrites-the-charter](stray-disk-overwrites-the-charter.md) | A stray disk wrote a foreign charter over federation.toml |
| [stray-disk-poisons-its-siblings](stray-disk-poisons-its-siblings.md) | A stray disk erased its siblings' solutions |
| [submissions-wait-behind-too-much-work](submissions-wait-behind-too-much-work.md) | Submissions waited behind a snapshot that was too much work |
| [survey-gives-away-an-exact-pmax](survey-gives-away-an-exact-pmax.md) | A survey gives away an exact PMAX |
| [suspected-losses-in-the-store](suspected-losses-in-the-store.md) | Suspected losses in the store |
| [switchback-in-a-large-area-is-a-collapse](switchback-in-a-large-area-is-a-collapse.md) | In a large network, a switchback can still pass for a nose |
| [table-passed-over-and-never-named](table-passed-over-and-never-named.md) | A table was passed over and never named |
| [tapped-series-compensated-line-refused](tapped-series-compensated-line-refused.md) | The signs of the lower branch, checked under less load |
| [tests-fill-the-disk](tests-fill-the-disk.md) | The tests filled the disk |
| [tests-side-by-side](tests-side-by-side.md) | Running the Python tests side by side, and keeping open bugs in them |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Tests that failed by chance |
| [thousands-separator-read-as-comment](thousands-separator-read-as-comment.md) | 1,104.00 MW was read as 1 MW |
| [tied-rival-is-confirmed-afterwards](tied-rival-is-confirmed-afterwards.md) | A rival that was told "tied" was confirmed afterwards |
| [tiny-feeder-leaves-easy-outages-undetermined](tiny-feeder-leaves-easy-outages-undetermined.md) | Easy outages are undetermined beside a feeder of a few kilowatts |
| [token-link-ignored-by-an-open-tab](token-link-ignored-by-an-open-tab.md) | A link with a token does nothing in a tab that is already open |
| [tokens-behind-a-link-are-not-followed](tokens-behind-a-link-are-not-followed.md) | Dropped tokens went on working behind a symbolic link |
| [undecided-lockstep-leaves-a-wrong-margin](undecided-lockstep-leaves-a-wrong-margin.md) | A doubtful margin stood though lockstep had not reached it |
| [unsaved-charter-is-never-retried](unsaved-charter-is-never-retried.md) | A charter that met a full disk was never saved again |
| [unsolvable-minor-island-refuses-the-snapshot](unsolvable-minor-island-refuses-the-snapshot.md) | A minor island with no solution made the whole snapshot late |
| [up-after-a-restore-puts-an-old-model-back](up-after-a-restore-puts-an-old-model-back.md) | After a restore, `up` put an outdated model over the newest |
| [up-after-a-restore-revives-an-undone-rollback](up-after-a-restore-revives-an-undone-rollback.md) | After a restore, `up` made a rollback again that had been undone |
| [up-passes-over-changed-files](up-passes-over-changed-files.md) | `up` passed over changed files |
| [up-stops-a-replica-over-a-stale-model](up-stops-a-replica-over-a-stale-model.md) | `up` stopped a healthy replica over a model that was no longer used |
| [up-undoes-a-rollback-over-http](up-undoes-a-rollback-over-http.md) | `up` undoes a rollback that was made over HTTP |
| [upgrade-reads-an-old-outage-on-a-twin-root](upgrade-reads-an-old-outage-on-a-twin-root.md) | After an upgrade, an outage read back on a twin root |
| [upgrade-registers-a-second-model](upgrade-registers-a-second-model.md) | An upgrade gave a center a second model |
| [verify-passes-a-lost-blob](verify-passes-a-lost-blob.md) | `verify` passed a lost blob |
| [wait-stays-pending-at-parted-replica](wait-stays-pending-at-parted-replica.md) | A parted replica called a published snapshot pending |
| [waiting-reads-leak-at-a-stop](waiting-reads-leak-at-a-stop.md) | Waiting reads leaked at a stop |
| [watch-skips-outcomes-after-a-restore](watch-skips-outcomes-after-a-restore.md) | `watch` skipped outcomes after every center was restored |
| [watch-still-skips-after-a-restore](watch-still-skips-after-a-restore.md) | A quiet `watch` still skips outcomes after every center is restored |
| [watch-trips-on-an-overlay](watch-trips-on-an-overlay.md) | A sound replica restarted itself on an overlay |
| [weak-feeder-hides-the-lower-branch](weak-feeder-hides-the-lower-branch.md) | A weak feeder hid the lower branch of a whole grid |
| [what-is-lost-at-units](what-is-lost-at-units.md) | Losses left out what is lost at units |
| [what-the-fixes-cost](what-the-fixes-cost.md) | What the fixes cost |
| [where-to-look-misses-a-mistake-in-the-model](where-to-look-misses-a-mistake-in-the-model.md) | Where to look missed a mistake in a model |
| [whole-backup-does-not-restore](whole-backup-does-not-restore.md) | A whole backup did not restore |
| [wiped-old-machine-ousts-its-successor](wiped-old-machine-ousts-its-successor.md) | A replaced machine that restarted itself ousted its successor |
| [woken-old-machine-ousts-its-successor](woken-old-machine-ousts-its-successor.md) | A machine that hung through an amendment ousted its successor |
| [wrong-outage-after-a-kill-among-unlike-processors](wrong-outage-after-a-kill-among-unlike-processors.md) | An answer was rebuilt from the wrong predecessor |
| [wrong-verdicts-on-random-networks](wrong-verdicts-on-random-networks.md) | Wrong verdicts on random networks |
