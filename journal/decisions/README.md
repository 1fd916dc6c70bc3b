# Decisions

`journal/index.py` writes this page. Do not edit it.

## Backups

- [Checking and copying stored data](backups/checking-and-copying-stored-data.md): What can `verify` catch, and is a live backup safe?

## Base case

- [A cheaper test of the branch](base-case/a-cheaper-test-of-the-branch.md): What can be cut from the test of a base case's branch, without publishing anything untested?
- [A base case of a million buses](base-case/a-million-buses.md): What fills the combiner's link among 8,000 ties, and what shows a root to be upper with a fifth of the bytes?
- [An exchange fewer on ordinary days](base-case/an-exchange-fewer-on-ordinary-days.md): Why did Newton's method take four to nine exchanges on mild readings, and what is the least?
- [Area factors and equivalents: a bordered block LU, not KLU](base-case/area-factors-and-equivalents.md): Why a bordered block LU, and not KLU?
- [How a base case is solved](base-case/base-case-ladder.md): What is tried, and in what order, before a snapshot is refused? *Superseded.*
- [The work before the first outage](base-case/before-the-first-outage.md): What can be cut from the time in which no outage is being solved?
- [The boundary system: merge neighbouring areas, do not factor it whole](base-case/boundary-system.md): Why merge neighbouring areas, and not factor it whole?
- [Getting out of cycles of reactive limits](base-case/cycles-of-reactive-limits.md): How is a cycle seen and left when no one sees all plants? *Partly superseded.*
- [Every island](base-case/every-island.md): How are many islands, and DC lines between them, solved by a solver of one?
- [Five signs for the upper branch](base-case/five-signs-for-the-upper-branch.md): How is a root shown to be upper, whatever the borders, and what does it lose?
- [Near equals are decided by a public order](base-case/near-equals-by-a-public-order.md): How are equal units and loads told apart without telling them?
- [One base state in every cut](base-case/one-base-state-in-every-cut.md): Which of several legal base states is published, and how do the borders stay out of it?
- [Opposed plants of the island](base-case/opposed-plants-of-the-island.md): How can a driver know whether the island has opposed plants, if each area sees only its own part?
- [Pivoting from drawn limit states](base-case/pivoting-from-drawn-limit-states.md): Why did random switches refuse 97 base cases in a million, and what replaced them?
- [Plants that switch, across borders](base-case/plants-that-switch.md): How is dQ/dV of all areas' plants tested, if no area may list them?
- [Proving a deficit](base-case/proving-a-deficit.md): How can a base case end at once if an island's units cannot cover its load, without an area telling its totals?
- [Refusing a base case sooner](base-case/refusing-sooner.md): Which searches does a base case without a solution still need, and what decides that, if not its size?
- [Relaxing a base case](base-case/relaxing-a-base-case.md): Why was one solvable base case in 30 refused, and why did a closing breaker cost up to 70 exchanges?
- [Short steps round the turns](base-case/short-steps-round-the-turns.md): How does a base case reach a state that lies past a turn of its reactive limits, in every cut and in few exchanges?
- [The per-unit base](base-case/the-per-unit-base.md): What should tolerances be a share of, if not the file's base?
- [Thousands of ties](base-case/thousands-of-ties.md): Why did a large case cut at random take so long?
- [Which part survives](base-case/which-part-survives.md): How is the main part found without telling loads, whatever the borders?

## Clients

- [A book of alarms](clients/a-book-of-alarms.md): Where do latched alarms live, so that every replica has the same, and no snapshot waits for them? *Partly superseded.*
- [A book that only caches](clients/a-book-that-only-caches.md): The book of alarms had its own replication, its own judge and its own idea of an element. What replaces them?
- [Alarms, trends and the check against measurements](clients/alarms-and-measurements.md): How does a center learn what has changed, and whether its data fit, at no cost to a snapshot?
- [Proxies, name servers and file limits around the HTTP service](clients/clients-in-a-real-control-center.md): What do proxies, slow name servers and a low limit on files ask of the HTTP service?
- [Readers and writers at one port](clients/readers-and-writers-at-one-port.md): How is a submission kept ahead of 512 readers?
- [Rendering large answers](clients/rendering-large-answers.md): How are megabytes of JSON served in milliseconds?

## Commands

- [Following the operator's guide](commands/following-the-operators-guide.md): What broke under systemd, in a renewal, or at ten times the size?
- [Starting hundreds of replicas](commands/starting-hundreds-of-replicas.md): What grew with the square of the replicas? *Partly superseded.*
- [Which model a replay uses](commands/which-model-a-replay-uses.md): What if a center's files are changed, and then put back? *Superseded.*

## Controls

- [A group is one plant](controls/a-group-is-one-plant.md): How does remote and shared regulation fit a solver of fixed pivots, without a second rule for limits?
- [Settling outages, and schemes](controls/settling-outages.md): How do taps step across borders when no position may cross?

## Fast path

- [A ladder in the lanes](fast-path/a-ladder-in-the-lanes.md): How do solvable faults that a guard doubts stay on the fast path, and what do the guards cost?
- [A proof in place of a sweep](fast-path/a-proof-in-place-of-a-sweep.md): How crude may a bound be, and what costs more than the sweeps?
- [Drafts in single precision](fast-path/drafts-in-single-precision.md): How near are the lanes to their roofline, and why did cheaper evaluations gain only a tenth? *Superseded.*
- [Estimates in single precision](fast-path/estimates-in-single-precision.md): What does the fast path spend where ties are many, and how much of that needs double precision?
- [Fewer sweeps for each outage](fast-path/fewer-exchanges-per-outage.md): What spares the other areas their sweeps?
- [The fast path's guards at any size](fast-path/guards-at-any-size.md): How can a large area have the guards of a small one, without handing on a thousand outages?
- [Impedance by bus](fast-path/impedance-by-bus.md): Why did one weak feeder slow its whole area?
- [Later questions from an anchor](fast-path/later-questions-from-an-anchor.md): How does an area answer nearly the same question again, without a sweep?
- [The lanes as long loops](fast-path/long-loops-for-the-lanes.md): Why did a schedule of long loops then beat that walk?
- [Members that rely on others, batches by place, and lost capacitors](fast-path/members-places-and-lost-capacitors.md): What else left the fast path, or was computed again in every batch?
- [Members that go dark](fast-path/members-that-go-dark.md): Why did mild outages of small members take the general path?
- [One sweep in single precision](fast-path/one-sweep-in-single-precision.md): May single precision end a case, and what then limits the lanes?
- [Outages and reactive limits as corrections to one factorisation](fast-path/outages-as-corrections.md): How do 3,000 outages share one factorisation?
- [Owner first, or every area in lockstep](fast-path/owner-first-or-lockstep.md): Why does the owner solve its area before anyone is asked?
- [Proposals for slow outages](fast-path/proposals-for-slow-outages.md): Why did hundreds of solvable outages leave the lanes, with a gap that never shrank?
- [Sharing the test of switching plants](fast-path/sharing-the-plants-test.md): What made that test cheaper, and how far is the fast path from its roofline?
- [Small residuals near collapse](fast-path/small-residuals-near-collapse.md): When does a residual within the tolerance hide an error of voltage?
- [The lane kernel: one walk of the elimination tree](fast-path/the-lane-kernel.md): Why one walk of the elimination tree, and not five loops? *Superseded.*
- [The owner's iterations](fast-path/the-owners-iterations.md): What makes an owner's solve shorter, and why is it not a window?
- [Weak spots without contagion](fast-path/weak-spots-without-contagion.md): How does one village stop slowing 3,000 outages, and when should the lanes give up?
- [Weighing each dip](fast-path/weighing-each-dip.md): When may a shallow dip pass, and how does that not depend on which replica answers?
- [What each outage costs each area](fast-path/what-a-pair-costs.md): What is left beside the sweeps, in time and in bytes?
- [What the lanes wait for](fast-path/what-the-lanes-wait-for.md): The fast path's profile is flat in every long list. What could still be taken off it, and why not a new design?

## Files

- [A cycle equals a fresh import](files/a-cycle-equals-a-fresh-import.md): Every export gives its own model and outage list, and what a restart needs is kept in the center's folder.
- [Files that people have, and files that were cut off](files/files-that-people-have.md): What do real exports contain, and how does a cut file show?
- [A flow is taken only from voltages that balance](files/flows-from-voltages-that-balance.md): Each export with a tie to a non-member is judged by itself, on its whole power and at the ends of those ties.
- [Holding the model to the file](files/holding-the-model-to-the-file.md): CGMES is parsed into objects, from which the model is built. PowSyBl keeps the part that takes electrical conventions.
- [Importing operators' files](files/importing-operators-files.md): Which readers, and what do they misread? *Partly superseded.*
- [Megawatts decide who carries an island](files/megawatts-make-pockets.md): Boundaries feed an island whose units are too small, each within the range of the network behind it.
- [Named models](files/named-models.md): How do names, switches and limits in amperes reach a solver of buses, and at what cost?
- [Reading users' files without guessing](files/reading-files-without-guessing.md): Which spellings are accepted, and which are refused?
- [Giving a synthetic network a solved state without a solver](files/synthetic-operating-point.md): How does a drawn network get a solved state without a solver?
- [Updating a loaded RAW case](files/updating-a-loaded-raw-case.md): How is a cycle's RAW export of 70,000 buses submitted within 12 s, when PowSyBl takes 13 s to load it?
- [Where `split --areas` cuts a network](files/where-to-cut-a-network.md): Which branches make bad ties?

## Hard outages

- [A fallback with a memory](hard-outages/a-fallback-with-a-memory.md): How do 16 attempts find the legal states that the lottery and the relaxation found? *Partly superseded.*
- [A lottery of descents](hard-outages/a-lottery-of-descents.md): How can the ladder try thirty times as much in no more exchanges? *Superseded.*
- [A nose in another area](hard-outages/a-nose-in-another-area.md): A strained snapshot waits for its longest hard outage. What were the longest curves doing, and how much of it can go?
- [A vicinity in the tree of the factors](hard-outages/a-vicinity-in-the-tree.md): A collapse moves a few hundred buses of an area of 20,000. Why should each of its sixty steps cost a pass over all of them?
- [A window for hard outages](hard-outages/a-window-for-hard-outages.md): Why did 360 hard outages send a gigabyte, and drop connections?
- [What must be tried before `no_solution`](hard-outages/before-giving-up.md): What must be tried before `no_solution`, and which areas need take part? *Superseded.*
- [Cheaper hard outages](hard-outages/cheaper-hard-outages.md): How far is a hard outage from its roofline, and what halved its cost and its exchanges?
- [Closing a loose outage](hard-outages/closing-a-loose-outage.md): What keeps a weak outage from getting closer, and what shows a root past a fold?
- [Descending beyond the turn](hard-outages/descending-beyond-the-turn.md): Which one search must fail before an outage is a `collapse`, so that the borders do not choose the verdict?
- [Flat noses and stalls in long steps](hard-outages/flat-noses-in-long-steps.md): How does a large network tell a switchback from a collapse, and why did its continuation stall? *Partly superseded.*
- [One closing check for outages](hard-outages/one-closing-check.md): What shows that a state is connected, or where a curve first turns, and what does that cost?
- [One continuation in place of the ladder](hard-outages/one-continuation-for-the-ladder.md): How is a collapse shown in two exchanges, and not in hundreds? It replaces the ladder, descents, relaxation and lottery below. *Partly superseded.*
- [One span for the other areas](hard-outages/one-span-for-the-other-areas.md): Must every area solve every waypoint of a hard outage, and test every link?
- [Proving cheaply that an outage has no solution](hard-outages/outages-with-no-solution.md): How is `no_solution` shown cheaply, and not falsely? *Superseded.*
- [Relaxing the limits](hard-outages/relaxing-the-limits.md): What closed the false `no_solution` of tangled limits, and how is a lower branch recognised? *Superseded.*
- [Searches by what the curve shows](hard-outages/searches-by-what-the-curve-shows.md): How does a large network get the verdicts of a small one, without paying for every search?
- [Small networks in lockstep, from limit to limit](hard-outages/small-networks-in-lockstep.md): How is a leap to another legal state ruled out? *Partly superseded.*
- [Sparing distant areas](hard-outages/sparing-distant-areas.md): Why did one hard outage of `areas-70k` send 12 MB, and which areas need not hear of a point?
- [The busiest centers of three large studies](hard-outages/the-busiest-centers.md): Is `areas-70k` slow for the work of its busiest center, and why did that of `hundred` seem to rise by 1.8?
- [The last state that held](hard-outages/the-last-state-that-held.md): Why did it lie past the nose, what does correcting it cost, and how do several islands come to one share? *Partly superseded.*
- [The longest chains](hard-outages/the-longest-chains.md): Between distant centers a snapshot waits for its longest hard outage. Why did some take 100 to 325 exchanges, where most take three?
- [The owner decides alone](hard-outages/the-owner-decides-alone.md): Which of a hard outage's exchanges can its owner do without?
- [The start's branch by a small matrix](hard-outages/the-starts-branch-by-a-small-matrix.md): How is an outage's start shown to be upper without six factorisations, or five Jacobians from every area?
- [Trying the small plants](hard-outages/trying-the-small-plants.md): Among many plants with little range, how is a flat turn told from a collapse, without passing every handover?
- [Turns by the curve's length, and what hard outages still cost](hard-outages/turns-by-the-curves-length.md): How is a turn found in a few exchanges, and what do hard outages still cost? *Partly superseded.*
- [What a cluster repeats, and what a refusal wastes](hard-outages/what-a-cluster-repeats.md): A hard outage's profile is flat. Which work could still go without changing a decision?
- [What a hard outage costs](hard-outages/what-a-hard-outage-costs.md): Where did its seconds and megabytes go on large networks, and what is shared now?
- [Which searches decide](hard-outages/which-searches-decide.md): Can `src/solver/continuation` lose 1,900 lines by dropping the searches that newer ones have made needless? No: nearly each is some outage's only way to its state.

## Ledger

- [Changing the members of a running federation](ledger/changing-the-members.md): How does a running federation admit, lose or grow a center?
- [Handing over to the previous program](ledger/handing-over.md): How can each program speak one protocol version, while centers still upgrade one replica at a time?
- [Ballots without a leader](ledger/ledger-ballots-without-a-leader.md): What keeps 42 proposers out of each other's way?
- [No wait ends in a guess](ledger/no-wait-ends-in-a-guess.md): When may a start go on without a replica, and what did safety cost?
- [Reads that never go backwards](ledger/reads-that-never-go-backwards.md): How does `latest` rise, whichever replica is asked?
- [The version gate](ledger/the-version-gate.md): How does a protocol version take effect with nobody stopping, and what may a program do that lacks it? *Partly superseded.*
- [Thinning the ledger's traffic](ledger/thinning-the-ledger.md): What went from all to all among 300 centers, and what does it cost to stop that?

## Network

- [A full link is no failed replica](network/a-full-link-is-no-failed-replica.md): With no fault at all, `areas-70k` took 1,300 replicas for silent in each snapshot, and did a third of its hard outages twice. Congestion is now judged for a whole center.
- [A lossy link](network/a-lossy-link.md): What does 5% packet loss at one center cost, and what would lessen that?
- [After a cut](network/after-a-cut.md): Why was a replica silent for seconds on a network that had healed?
- [Bytes and queues on a wide-area link](network/bytes-and-queues-on-a-wide-area-link.md): Where does the time go when links are slow?
- [Credit for long answers](network/credit-for-long-answers.md): Why was `areas-70k` refused on 52 machines that were mostly idle?
- [Gathering announcements](network/gathering-announcements.md): Why did a rush of snapshots end late, and what did a hundred restarts send?
- [Going round a lost route](network/going-round-a-lost-route.md): Where does relaying sit, so that it needs no setting and the relay can forge nothing?
- [Hubs](network/hubs.md): How do hundreds of replicas reach each other without a connection, and a wake-up, for every pair?
- [Members as delegates](network/members-as-delegates.md): How do 300 members solve a snapshot without a message for every pair and exchange?
- [Messages among many centers](network/messages-among-many-centers.md): What did 120 centers spend on messages and connections, and why do all replicas still connect? *Partly superseded.*
- [Narrow links in a crowd](network/narrow-links-in-a-crowd.md): What fed on its own overload when a tenth of the members had a tenth of the link?
- [One pace for all connections](network/one-pace-for-all-connections.md): Why did 189 kB take 363 ms on an idle link?
- [The transport between replicas](network/transport-between-replicas.md): What carries the messages, and at what cost?
- [What 300 members showed on real machines](network/what-300-members-showed.md): Why was the second snapshot refused on idle machines, and why did a few centers always get their equivalents seconds late?

## Results

- [Keeping the data of a released version](results/data-of-a-released-version.md): What shows that old solutions still read the same?
- [Reading back the state that was checked](results/reading-an-outage-back.md): How does a read find the very state that was checked? *Superseded.*
- [Reading without a replay](results/reading-without-a-replay.md): What replaced the replay and the six fallbacks of a read?
- [Storing the states after outages](results/storing-the-states-after-outages.md): How is a long list's detail halved without losing a bit?
- [What is kept for good](results/what-is-kept-for-good.md): Which bytes of a snapshot must stay, and to how many bits? *Partly superseded.*

## Runtime

- [A bound on free pages](runtime/a-bound-on-free-pages.md): How many free pages does a replica keep, which ones, and why was a first snapshot slow?
- [A full machine](runtime/a-full-machine.md): Why does a snapshot seem to cost twice as much in the cluster as in one process?
- [A heap on huge pages](runtime/a-heap-on-huge-pages.md): Where do the solver's long vectors come from?
- [An agreed clock](runtime/an-agreed-clock.md): What does a replica with a wrong clock take for the time?
- [Bytes and memory by design](runtime/bytes-and-memory-by-design.md): How does an outage stay within 5 MB, and why did a federation keep growing?
- [The heap and the workers' priority](runtime/heap-and-worker-priority.md): Which allocator, and who yields to whom? *Partly superseded.*
- [Keeping the heap](runtime/keeping-the-heap.md): When does a replica give its free pages back? *Superseded.*
- [One worker on one machine](runtime/one-worker-on-one-machine.md): What do three replicas cost above one, and how much of that is needed?
- [Only an operator's start reads settings](runtime/only-an-operators-start-reads-settings.md): What may a restart that nobody chose put in force?
- [Reductions that can be made again](runtime/reductions-that-can-be-made-again.md): Why did one outage take gigabytes among 40 centers, and what bounds the searches of a replica now?
- [Room for hard outages](runtime/room-for-hard-outages.md): Why did 52 meshed centers use up 125 GB, and what bounds a replica now?
- [The tail of a list](runtime/the-tail-of-a-list.md): Where are the 90 CPU-s that the cluster seemed to add, and what fills the cores that idle at the end of the outages?
- [What a message waits for](runtime/what-a-message-waits-for.md): Why does a message cost 200 µs, of which its handler is 30, and why do running replicas fall silent?
- [What a node adds to the solver](runtime/what-a-node-adds-to-the-solver.md): Where does a federation spend the CPU time that the solver does not?
- [What the cluster adds](runtime/what-the-cluster-adds.md): What do the heap, idle cores and polling cost on a real list, and which allocator is best?

## Security

- [Auditing what crosses between centers](security/auditing-what-crosses.md): How would a leak between centers be noticed?
- [Named tokens and the audit log](security/named-tokens.md): Where do tokens and the record of who did what live, in a center of several replicas? *Partly superseded.*
- [Retiring a key](security/retiring-a-key.md): How does an old key stop working, with no pause and no list to hand out?
- [Short-lived certificates](security/short-lived-certificates.md): How can a retired key end for a browser, or for a replica that never hears of the retirement?

## Snapshots

- [A center's own word clears it](snapshots/a-centers-own-word-clears-it.md): Who is believed when others accuse a center that says it ran?
- [A late failure in a long list](snapshots/a-late-failure-in-a-long-list.md): What does a replica that fails near the end of `faults-65k` add, and what would cut that?
- [A long absence](snapshots/a-long-absence.md): What can an estimate still know of a center that has been away for an hour?
- [A plan by trials](snapshots/a-plan-by-trials.md): How is a redispatch found that a real AC solve confirms, in a few round trips?
- [A snapshot's critical path](snapshots/a-snapshots-critical-path.md): What is the floor across a wide area, and which queues stood in its way?
- [A span in place of a censor](snapshots/a-span-in-place-of-a-censor.md): How can a study move the shared slack, and yet not list a neighbour's units?
- [A study is a job](snapshots/a-study-is-a-job.md): How does a solve that is never published run beside the live ones?
- [An estimate, whatever troubles a member](snapshots/an-estimate-whatever-troubles-a-member.md): When does an estimate start, whom does it do without, and why does a lone submitter still start the deadline?
- [Between the base case and the outages](snapshots/between-the-base-case-and-the-outages.md): Who reduces the boundary system, on how many threads, and how do large equivalents travel?
- [Doubt marks an estimate's findings](snapshots/doubt-marks-findings.md): What should an estimate show of an outage that it does not trust?
- [Factors across borders](snapshots/factors-across-borders.md): How does each center get the derivatives of one center's flow by its own controls, while every model stays at home?
- [Fifty and a hundred centers](snapshots/fifty-and-a-hundred-centers.md): What sets the time with many centers on small machines?
- [Keeping bulk off the critical path](snapshots/keeping-bulk-off-the-critical-path.md): Which bytes and hops need nobody wait for?
- [Keeping finished work through failures](snapshots/keeping-finished-work.md): What must siblings know so that a failover, or many in a row, repeats little?
- [One kind of call for everything in a snapshot](snapshots/one-kind-of-call-for-a-snapshot.md): How does everything that must arrive survive a failed replica?
- [One snapshot at a time](snapshots/one-snapshot-at-a-time.md): Why were two snapshots of a rush solved side by side, and how do replicas agree on the next without a leader?
- [Overload that fed itself](snapshots/overload-that-fed-itself.md): Why did a shortage of CPU stop the federation, and which changes ended that?
- [Passing over a distant replica](snapshots/passing-over-a-distant-replica.md): Why did a minority on slow links cost more than a dead one, and how is a slow link told from a busy machine?
- [Rehearsing a plan](snapshots/rehearsing-a-plan.md): How does a plan for a deep voltage pocket need one study of the whole network, and not five?
- [Replicas that are up but cannot work](snapshots/replicas-that-answer-but-cannot-work.md): What does a starting or half cut-off replica cost?
- [Sharing a study](snapshots/sharing-a-study.md): How does each neighbour get its own results of a study, and add its own changes, while all changes stay at home?
- [Standing in for an absent center](snapshots/standing-in-for-an-absent-center.md): What answers at the ties of a center that an advisory study does without?
- [The equivalent is part of the solution](snapshots/the-equivalent-is-part-of-the-solution.md): Where does an estimate find the absent center's equivalent?
- [What a failed replica cost](snapshots/what-a-failed-replica-cost.md): Why did one pause cost seconds on real machines, and not in the simulator?
- [What the outages wait for](snapshots/what-the-outages-wait-for.md): On separate machines most cores idle during the outages. What do they wait for, and what can coordination gain?
- [Where a refusal points](snapshots/where-a-refusal-points.md): How does a center find its one mistyped reading, with nothing crossing?
- [Who is missing at the deadline](snapshots/who-is-missing-at-the-deadline.md): How does a refusal name exactly the centers at fault?

## Storage

- [A backup site takes over](storage/a-backup-site-takes-over.md): How does one replica of three go on, without a fork, while the other two may still run?
- [A disk that fills](storage/a-disk-that-fills.md): How many days are left, and where do old solutions go?
- [A lease after a restart](storage/a-lease-after-a-restart.md): May a backup replica that has restarted, and reaches no other center, give its primary site a lease?
- [Agreeing on removal](storage/agreeing-on-removal.md): What keeps one mistyped limit from erasing a center's history?
- [An ID that nobody confirms](storage/an-id-that-nobody-confirms.md): How does a tie of rival submissions end?
- [Catching up inside a center](storage/catching-up-inside-a-center.md): How does a replica return on an old, empty or damaged disk? *Partly superseded.*
- [Large rows beside the index](storage/large-rows.md): Why did a lookup in the ledger read eight records, and how is that cured without rewriting a store?
- [Lost solutions, and drawn addresses](storage/lost-solutions-and-drawn-addresses.md): How does a center tell of what it has lost, and which addresses name a host?
- [New disks decide nothing](storage/new-disks-decide-nothing.md): What may a majority of empty disks erase, and how much of the history should they copy?
- [Notes in the store](storage/notes-in-the-store.md): Where do forecasts, withdrawn tokens and the audit log live, so that they are as safe as a submission?
- ["Nothing is lost" needs proof](storage/nothing-is-lost-needs-proof.md): When may a backup replica say that it has everything?
- [Starting after a year](storage/starting-after-a-year.md): Must a start read every row first? *Superseded.*
- [Syncing blobs and rows](storage/syncing-blobs-and-rows.md): Which layout on disk waits for the fewest syncs?
- [Writing files durably](storage/writing-files-durably.md): Why did a backup to a full share pass, and what does a sync of every file cost?

## Testing

- [A continuation as the oracle](testing/a-continuation-as-the-oracle.md): Which root is the connected one, and where does a curve end? *Superseded.*
- [A member's troubles, checked again](testing/a-members-troubles-checked-again.md): On the code of 0.9.0, do detours, estimates and takeovers do all that was asked of them?
- [An operator's upgrade to 0.9.0](testing/an-operators-upgrade-to-0.9.0.md): Does the hand-over keep its promises for somebody who follows the manual, and are the replaced tests as strict?
- [An oracle from limit to limit](testing/an-oracle-from-limit-to-limit.md): How are verdicts judged with none of the solver's rules, and what did the closing run find?
- [Auditing named models](testing/auditing-named-models.md): How are switches, ladders of limits and schemes audited at random, when the oracle knows none of them?
- [Comparing with other solvers](testing/comparing-with-other-solvers.md): When two solvers differ, which is right?
- [Cost of the cures of 0.8.0](testing/cost-of-the-cures-of-0.8.0.md): How much speed did the fixes of 0.8.0 cost, taken together?
- [Cost of the cures of 0.9.0](testing/cost-of-the-cures-of-0.9.0.md): What did guards at any size cost a whole federation?
- [Earlier speed across a wide area](testing/earlier-speed-across-a-wide-area.md): How fast was version 0.4.0 on separate machines, with and without faults, and what limited it?
- [Earlier speed on one machine](testing/earlier-speed-on-one-machine.md): How fast were the versions up to protocol 8, and their commands, store, ledger and importer?
- [Earlier validation](testing/earlier-validation.md): How did the versions up to protocol 8 agree with other solvers and the oracle, and which long runs of faults did they pass?
- [Filing the importer's and the commands' tests by subject](testing/filing-the-importers-tests.md): Where did each test go, and was anything lost?
- [Five leads in the solver](testing/five-leads-in-the-solver.md): Do five doubts from reading the code hide a wrong or lost verdict? None was shown to, so nothing changed.
- [Folders and names](testing/folders-and-names.md): What was moved and renamed, what do the old words mean, and why are headers not precompiled?
- [Gaps in the checks, and which are closed](testing/gaps-in-the-checks.md)
- [Hubs, clocks and studies in the simulator](testing/hubs-and-studies-in-the-simulator.md)
- [Ledger bugs that the checks found](testing/ledger-bugs-the-checks-found.md): What did Spin and the simulator find?
- [Limits that are not bugs](testing/limits-that-are-not-bugs.md): Which open bugs follow from the design, and how are they tested?
- [An operator's mishaps in the history checker](testing/mishaps-in-the-history-checker.md)
- [Old disks in the history checker](testing/old-disks-in-the-history-checker.md): Why did 131 random faults miss a fork, and what catches it now?
- [Deleting the branches for earlier protocols](testing/one-protocol-in-the-source.md): What went when the source came to speak one protocol, and how are the tests of old data kept?
- [One simulator for the whole system](testing/one-simulator-for-the-whole-system.md): What did all faults at once find, and what do they miss?
- [Open bugs without a test](testing/open-bugs-without-a-test.md)
- [Other inputs for the cures of pockets, lists and RAW files](testing/other-inputs-for-the-cures-of-files.md): Do those cures hold for inputs that their authors did not try, and do they cost any right answer?
- [Planted bugs](testing/planted-bugs.md): Do the checks notice a bug?
- [The promise check of 0.7.0](testing/promise-check-of-0.7.0.md): Does a record of what clients sent and got, while replicas failed under load, bear out each promise?
- [The promise check of 0.9.0](testing/record-after-the-cures-of-0.9.0.md): After the last fixes, does a record of what clients send and get under faults still fit the promises?
- [The promise check after delegates and detours](testing/record-after-the-first-speed-work.md): With delegates, one working replica, detours and estimates by default, does a record under faults still fit the promises?
- [The promise check after faster detours and shorter promises](testing/record-after-the-second-speed-work.md): After changes to detours, the ledger's repeats and promises, latecomers and blame, does a record under faults still fit the promises?
- [Restoring the tests that 0.7.0 weakened](testing/restoring-weakened-tests.md): Was there a sound reason, and if not, does the old test pass?
- [Runs under the sanitizers](testing/sanitizers.md)
- [A second reading of the tests changed since 6a32d80](testing/second-reading-of-changed-tests.md)
- [A second reading of changed tests and new bounds](testing/second-reading-of-controls-and-speed.md): A second reading of the tests and bounds changed since 14755bd
- [A second reading of spans, anchors and the moved tests](testing/second-reading-of-spans-and-anchors.md): Do the shortcuts that came after `f227f93` keep the verdicts right, and are the tests as strict as before?
- [A second reading of the limits on the effort of collapses](testing/second-reading-of-the-effort-of-collapses.md): Is the rise of a test's limits wholly the cost of the descent?
- [A second reading of the tests that the last cures changed](testing/second-reading-of-the-last-cures.md): Was the old test or oracle wrong, and is the new one as strict?
- [Separate machines](testing/separate-machines.md): What does a snapshot take when each center has its own cores, 40 ms and 100 Mbit/s from the others?
- [The speed of 0.10.0](testing/speed-of-0-10-0.md): Where real centers wait, how far that is from the limit, and what fewer round trips gained beside 0.9.0.
- [The speed of 0.9.0](testing/speed-of-0-9-0.md): The release beside 0.8.0 and the first version, on the known studies and on five that nothing was tuned to. It is 1.2 to 6 times as fast as 0.8.0, and misses most of what was asked.
- [Speed on fresh studies](testing/speed-on-fresh-studies.md): How fast is 0.7.0 on studies that nothing was tuned to, beside 0.6.0, the first version and lightsim2grid?
- [Running the Python tests side by side, and keeping open bugs in them](testing/tests-side-by-side.md)
- [Tests that were changed](testing/tests-that-were-changed.md): Was the old test wrong, and is the new one as strict?
- [The audit at real size](testing/the-audit-at-real-size.md): How can the oracle judge the code that only large networks run, and what does it find there?
- [The audit in cuts](testing/the-audit-in-cuts.md): Do strained public cases and imported files get one verdict wherever the borders run?
- [The closing audit of 0.8.0](testing/the-closing-audit-of-0.8.0.md): Does the oracle fault any verdict of the mended solver, on networks that it was not tuned to?
- [The closing audit of 0.7.0](testing/the-closing-audit.md): Does the oracle fault any verdict on networks that no version of the solver was tuned to?
- [The last record of 0.8.0](testing/the-last-record-of-0.8.0.md): After the last fix, does what clients send and get back under faults keep the promises?
- [The last record of 0.9.0](testing/the-last-record-of-0.9.0.md): With delegates, takeovers, an upgrade, acknowledgements and shared studies in it, does a record under faults fit the promises?
- [Timing beside a twin](testing/timing-beside-a-twin.md): How can a test of real processes show that a fault costs no time, on a machine whose load changes?
- [Trying reliefs and shared studies](testing/trying-reliefs-and-shared-studies.md): Do factors, plans and chains keep the manual's promises, also under faults, and are that day's changed tests as strict?
- [Trying takeovers, estimates and a shift](testing/trying-takeovers-estimates-and-a-shift.md): Do the backup site, the estimates and the list of constraints keep the manual's promises, for one who wrote none of them?
- [What the fixes cost](testing/what-the-fixes-cost.md)
- [What the history checker found](testing/what-the-history-checker-found.md): What did faults on real processes find?
- [Where the time goes](testing/where-the-time-goes.md): Each phase of the slowest snapshot, beside the limit. On one machine the cores are busy with outages, so each must do less.
- [Where the time of CI goes](testing/where-the-time-of-ci-goes.md): Which stages are long, and would precompiled headers help?
