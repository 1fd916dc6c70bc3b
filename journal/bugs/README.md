# Bugs

`journal/index.py` writes this page. Do not edit it.

## Backups

- [`verify` failed a sound archive whose detail had expired during the run](backups/archive-fails-verify-when-detail-expires.md)
- [`archive` replaced its ledger with a shorter one](backups/archive-ledger-goes-back.md)
- [A sibling's archive counted as a replica's own copy](backups/archive-of-a-sibling-counts-as-a-copy.md)
- [archive took solutions away from a replica that still ran 0.3.0](backups/archive-under-an-old-replica.md)
- [An archived history could not be restored to the same disk](backups/archived-history-cannot-be-restored-to-the-same-disk.md)
- [An archiving that was cut short still counted toward the limit](backups/archiving-cut-short-still-counts-toward-the-limit.md)
- [A backup from before a takeover could not be started](backups/backup-from-before-a-takeover-never-starts.md)
- [A backup lacked a model that had just been confirmed](backups/backup-lacks-a-just-confirmed-model.md)
- [A backup of a parted replica was called whole](backups/backup-of-a-parted-replica-is-called-whole.md)
- [A backup of a read-only disk was called whole](backups/backup-of-a-replica-that-cannot-write.md)
- [A backup passed over an unmounted archive](backups/backup-passes-over-an-unmounted-archive.md)
- [A backup skips damaged detail that has expired in an archive](backups/backup-skips-damaged-expired-detail.md)
- [A backup starved beside a lagging replica](backups/backup-starves-beside-a-lagging-replica.md)
- [`backup` took a replica that gave no answer for a stopped one](backups/backup-takes-a-running-replica-for-stopped.md)
- [Backups from before an amendment never started](backups/backups-before-an-amendment-never-start.md)
- [Empty disks that started first passed for sound ones](backups/copied-ledgers-pass-for-sound-disks.md)
- [A replaced machine copied nothing that had expired in its archive](backups/emptied-replica-copies-no-expired-archive.md)
- [Empty disks ended the wait for their sibling's backup](backups/empty-disks-end-the-wait-for-their-backup.md)
- [An empty disk copies the detail of erased solutions](backups/erased-solutions-detail-returns-for-good.md)
- [What had expired in an archive was not brought back](backups/expired-archive-is-not-copied-back.md)
- [Expired detail outlasted every limit](backups/expired-detail-outlasts-every-limit.md)
- [Archived files without a record were never copied](backups/files-without-a-record-are-never-copied.md)
- [A file that a full archive cut short failed every later backup](backups/full-archive-disk-makes-every-later-backup-fail.md)
- [A center that grew from one replica copied no expired detail](backups/grown-center-copies-no-expired-detail.md)
- [Expired detail fills a newcomer's disk](backups/growth-fills-the-new-disk-with-expired-detail.md)
- [A replica was healthy just after losing its archive](backups/healthy-just-after-losing-its-archive.md)
- [A restored center is healthy while one archive has its history](backups/healthy-while-one-archive-has-the-history.md)
- [A replaced machine was healthy without the last expired copy](backups/healthy-without-the-last-expired-copy.md)
- [An archive that was mounted late gave no model back](backups/late-archive-gives-no-model-back.md)
- [A lost archive still counted as held](backups/lost-archive-still-counted-as-held.md)
- [The model in force lived only in the archive](backups/model-in-force-only-in-the-archive.md)
- [A monitor starved a backup](backups/monitor-starves-a-backup.md)
- [The newest backup was useless if it started last](backups/newest-backup-that-starts-last-is-useless.md)
- [A backup from before a sibling's move made that sibling wait again](backups/old-backup-revives-a-move.md)
- [A sibling's older backup ends the wait for the newest](backups/older-backup-of-a-sibling-ends-the-wait.md)
- [One restored replica blocked a cold start](backups/one-restored-replica-blocks-a-cold-start.md)
- [Packed machines erase detail that their siblings keep](backups/packed-machines-erase-kept-detail.md)
- [A restart ended the wait for the newest backup](backups/restart-ends-the-wait-for-the-newest-backup.md)
- [A replica that 0.7.0 restores from a newer backup needs every sibling to start](backups/restore-after-a-rollback-needs-every-sibling.md): Open. The rows call expired detail held, and 0.7.0's `restore` does not copy it.
- [A restored center erased the solutions that it had archived](backups/restore-erases-archived-solutions.md)
- [A folder on which 0.7.0 has served still counted as just restored](backups/restore-is-remembered-through-a-rollback.md)
- [A restore lost a new model without a word](backups/restore-loses-a-new-model-without-a-word.md)
- [`restore` left missing blobs marked as held](backups/restore-marks-missing-blobs-as-held.md)
- [`restore` took an earlier federation's backup](backups/restore-takes-an-earlier-federations-backup.md)
- [A restored center confirmed other readings for a published ID](backups/restored-center-confirms-other-readings.md)
- [After a restore, every start without a sibling waited](backups/restored-center-waits-at-every-later-start.md)
- [After a rollback, expired detail is missed](backups/rollback-misses-expired-detail.md)
- [A share never synced a backup's name](backups/share-never-syncs-a-backups-name.md)
- [Siblings that archived at the same moment shared one archive](backups/siblings-share-one-archive.md)
- [A limit dropped archived solutions from backups](backups/size-limit-drops-archived-solutions-from-backups.md)
- [What only the archives had saved was never copied again](backups/solutions-that-only-archives-saved-are-never-copied.md)
- [A stale charter hides why a restore fails](backups/stale-charter-hides-why-a-restore-fails.md)
- [A replica never copies what it heard of under 0.7.0](backups/upgraded-sibling-never-copies-spared-files.md): Notes of spared files counted only as they arrived.
- [`verify` passed a backup that `restore` refused](backups/verify-passes-a-backup-that-restore-refuses.md)
- [A whole backup did not restore](backups/whole-backup-does-not-restore.md)

## Base case

- [A weak feeder magnifies the base case's last step](base-case/a-weak-feeder-magnifies-the-last-step.md)
- [Models whose angles had different references could be refused](base-case/areas-on-references-of-their-own-refused.md)
- [A base case takes a lower legal state](base-case/base-case-takes-a-lower-legal-state.md)
- [The borders choose between two reasons](base-case/borders-choose-between-two-reasons.md)
- [The borders get a high root refused](base-case/borders-get-a-high-root-refused.md)
- [One cut got a solvable feeder refused](base-case/borders-get-a-solvable-feeder-refused.md)
- [The borders got a solvable snapshot refused](base-case/borders-get-a-solvable-snapshot-refused.md)
- [The borders make a mild snapshot late](base-case/borders-make-a-mild-snapshot-late.md)
- [Boundless unit fails the branch test](base-case/boundless-unit-fails-the-branch-test.md)
- [A series capacitor across the border got a snapshot refused](base-case/capacitor-across-the-border-refused-again.md)
- [`case145` with less than its load was refused](base-case/case145-at-light-load-refused.md)
- [A state with power circulating round a ring was published](base-case/circulating-flow-published.md)
- [A closed tie was published past a right angle](base-case/closed-tie-published-past-a-right-angle.md)
- [One snapshot still chose between two sound roots](base-case/earlier-snapshot-still-chooses-the-root.md)
- [A flat model with a vector group and a phase shifter was refused](base-case/flat-model-with-a-dy5-transformer-refused.md)
- [A search that the clock had ended passed for a whole one](base-case/haste-publishes-a-solvable-island-as-unsolved.md)
- [Idle buses got a base case refused](base-case/idle-buses-get-a-base-case-refused.md)
- [An idle bus hid the lower branch](base-case/idle-midpoint-hides-the-lower-branch.md)
- [A large base case could be refused before all searches had run](base-case/large-base-case-skips-searches.md)
- [The search from the last solution could restart the fresh one](base-case/last-solution-restarts-the-fresh-search.md)
- [One rule for accepting a root](base-case/low-root-published-and-kept.md)
- [A low root with every plant at QMAX](base-case/low-root-with-every-plant-at-qmax.md)
- [A lower root was published short of a right angle](base-case/lower-root-short-of-a-right-angle.md)
- [Many breakers at a busbar got a snapshot refused](base-case/many-breakers-at-a-busbar-get-a-snapshot-refused.md)
- [A minor island on the lower branch](base-case/minor-island-published-on-the-lower-branch.md)
- [A feeder near its nose hid another's lower root](base-case/near-nose-feeder-hides-a-lower-root.md)
- [Making up a shunt's draw hid a lower root](base-case/negative-conductance-publishes-a-lower-root.md)
- [Few units with little reactive range got solvable cases refused](base-case/one-regulating-unit-base-case-refused.md)
- [A line opened by its reactance got every snapshot refused](base-case/open-line-with-charging-refuses-snapshot.md)
- [Unequal halves of a tie got a snapshot refused](base-case/own-half-of-a-compensated-tie-refused.md)
- [Pivoting asks a start that never began](base-case/pivoting-asks-a-start-that-never-began.md)
- [A low bus that a plant props up was taken for the lower branch](base-case/propped-up-low-bus-refused.md)
- [Reactances that cancel at a bus refused a snapshot](base-case/reactances-that-cancel-at-a-bus-refuse-a-snapshot.md)
- [The reason for a refusal depended on earlier snapshots](base-case/refusal-reason-depends-on-earlier-snapshots.md)
- [A refusal suspected only healthy centers](base-case/refusal-suspects-only-healthy-centers.md)
- [A weak resistive branch beside a shifter got a snapshot refused](base-case/resistive-branch-beside-a-shifter-refuses-snapshot.md)
- [A ring bus of resistive breakers is refused](base-case/ring-of-resistive-breakers-refused.md)
- [A root past a right angle is refused](base-case/root-past-a-right-angle-is-refused.md)
- [A series capacitor hid two noses](base-case/series-capacitor-hides-two-noses.md)
- [A series-compensated line was taken for the lower branch](base-case/series-compensated-line-taken-for-the-lower-branch.md)
- [A shortfall behind a weak line is `diverged`](base-case/shortfall-behind-a-weak-line-is-diverged.md)
- [A small island that lacked power was solved](base-case/shortfall-solved-in-a-small-island.md)
- [The size of an area chooses the base state](base-case/size-of-an-area-chooses-the-base-state.md)
- [A base case between two sound roots was refused](base-case/solvable-base-case-refused-between-two-roots.md)
- [A sound root beside a resonance is refused](base-case/sound-root-beside-a-resonance-is-refused.md)
- [Sound snapshots refused for ever](base-case/sound-snapshots-refused-for-ever.md)
- [Any negative reactance let an idle bus hide the lower branch](base-case/star-point-hides-the-lower-branch-again.md)
- [The signs of the lower branch, checked under less load](base-case/tapped-series-compensated-line-refused.md)
- [Two feeders were published on the lower branch](base-case/two-feeders-are-published-on-the-lower-branch.md)
- [A minor island with no solution made the whole snapshot late](base-case/unsolvable-minor-island-refuses-the-snapshot.md)
- [A weak feeder hid the lower branch of a whole grid](base-case/weak-feeder-hides-the-lower-branch.md)

## Clients

- [`acknowledge --all` was refused in a storm](clients/acknowledge-all-is-refused-in-a-storm.md)
- [An acknowledgement covered what a late estimate raised](clients/acknowledgement-covers-what-a-late-estimate-raised.md)
- [An acknowledgement passed to a new bus in the same row](clients/acknowledgement-passes-to-a-new-bus-in-the-same-row.md)
- [An acknowledgement passed to a parallel line](clients/acknowledgement-passes-to-a-parallel-line.md)
- [An acknowledgement passed to a renumbered bus](clients/acknowledgement-passes-to-a-renumbered-bus.md)
- [An alarm ended because its outage darkened a neighbour](clients/alarm-ends-because-the-outage-darkens-a-neighbour.md)
- [An alarm ended while its line was dark](clients/alarm-ends-while-its-line-is-dark.md)
- [An estimate's alarm never ended](clients/alarm-of-an-estimate-never-ends.md)
- [An alarm returned when a coupler closed](clients/alarm-returns-when-a-coupler-closes.md)
- [A year's audit log could not be searched](clients/audit-of-a-year-times-out.md)
- [Searches of the audit log starved a center](clients/audit-searches-starve-a-center.md)
- [A blackout made no sound](clients/blackout-makes-no-sound.md)
- [A blackout raised no alarm](clients/blackout-raises-no-alarm.md)
- [Buses of one name shared their alarms](clients/buses-of-one-name-share-their-alarms.md)
- [Cautions counted the pieces of a bus](clients/cautions-count-the-pieces-of-a-bus.md)
- [A center named `next` broke the console's studies](clients/center-named-next-breaks-console-studies.md)
- [Leads on the clients](clients/client-leads.md)
- [Closing a coupler cleared a low voltage](clients/closing-a-coupler-clears-a-low-voltage.md)
- [A collapse after settling raised no alert](clients/collapse-after-settling-raises-no-alert.md)
- [A confirmed acknowledgement never took effect](clients/confirmed-acknowledgement-never-takes-effect.md)
- [The console buried the smallest margin](clients/console-buries-the-smallest-margin.md)
- [The console called an unfinished approval done](clients/console-calls-an-unfinished-approval-done.md)
- [The console dropped the banner of a refusal](clients/console-drops-the-refusal-banner.md)
- [The console hid the load that a scheme sheds](clients/console-hides-load-that-a-scheme-sheds.md)
- [The console kept another history's findings](clients/console-keeps-another-historys-findings.md)
- [The map left out DC lines](clients/console-map-leaves-out-dc-lines.md)
- [The console had no banner for a dark island](clients/console-no-banner-for-dark-island.md)
- [The console's search missed numbered names](clients/console-search-misses-numbered-names.md)
- [The console withheld a solution for the one before](clients/console-withholds-a-solution-for-the-one-before.md)
- [A cut-off replica kept a critical alert firing](clients/cut-off-replica-keeps-a-critical-alert-firing.md)
- [A DataFrame changed the wrong load](clients/dataframe-changes-the-wrong-load.md)
- [A DataFrame's end row was not judged as documented](clients/dataframe-end-row-not-as-documented.md)
- [A DataFrame turned 1,104 into 1](clients/dataframe-reads-1104-as-1.md)
- [A DataFrame with rows after its end was taken](clients/dataframe-rows-after-end.md)
- [A DataFrame's text was not judged as a file's](clients/dataframe-skips-file-rules.md)
- [The deadband held for only 64 outages](clients/deadband-holds-for-only-64-outages.md)
- [The deadband was checked after one outage only](clients/deadband-looks-at-one-outage-only.md)
- [A delayed registration puts an old model back](clients/delayed-registration-puts-an-old-model-back.md)
- [A collapse during an absence read as secure](clients/estimate-without-a-solution-leaves-a-secure-list.md)
- [An estimate's alarm ended while its tie's outage collapsed](clients/estimated-alarm-ends-while-the-tie-outage-collapses.md)
- [An estimate's alarm returned by the solution before it](clients/estimates-alarm-returns-by-the-solution-before-it.md)
- [An estimate's blackout reached no event or metric](clients/estimates-blackout-reaches-no-event-or-metric.md)
- [A stream that broke before its first event lost outcomes](clients/event-stream-opens-without-an-id.md)
- [The event stream went silent at a parted replica](clients/events-stall-at-parted-replica.md)
- [An expired solution kept its figures at one replica](clients/expired-solution-keeps-figures-at-one-replica.md)
- [A folded pocket hid its worst voltage](clients/folded-pocket-hides-its-worst-voltage.md)
- [A first handover omitted earlier violations unmarked](clients/handover-after-an-upgrade-omits-earlier-violations.md)
- [The handover counted sound hours as past a limit](clients/handover-counts-sound-hours-as-past-a-limit.md)
- [The handover dropped an alarm's first notes](clients/handover-drops-confirmed-notes.md)
- [A held-back call without a rank acted late](clients/held-back-call-without-a-rank-acts-late.md)
- [An island inside a center got no caution](clients/island-inside-a-center-gets-no-caution.md)
- [The key of a forgotten study got 503 for good](clients/key-of-a-forgotten-study-gets-503.md)
- [A model within the limit on bytes took gigabytes](clients/large-model-takes-gigabytes.md)
- [A late estimate's alarm returned by an older solution](clients/late-estimates-alarm-returns-by-an-older-solution.md)
- [A late forecast replaced a newer one](clients/late-forecast-replaces-a-newer-one.md)
- [A newer backup undid acknowledgements](clients/later-backup-undoes-acknowledgements.md)
- [A long list of outages took gigabytes](clients/long-list-of-outages-in-a-study-exhausts-memory.md)
- [A lost latest solution stopped the live list](clients/lost-latest-solution-stops-the-live-list.md)
- [Too many violations hid the whole area](clients/many-violations-hide-the-whole-area.md)
- [The metrics misled after a start](clients/metrics-mislead-after-a-start.md)
- [A scrape of /metrics crashed the replica](clients/metrics-scrape-crashes-replica.md)
- [A scrape of /metrics tore a solution](clients/metrics-scrape-gives-torn-solution.md)
- [A neighbour's error made a sound center unbalanced](clients/neighbours-error-makes-a-sound-center-unbalanced.md)
- [New clients got 400 on failing over to a replica of 0.7.0](clients/new-clients-fail-over-to-an-old-replica.md)
- [A new overload was standing after the rows had shifted](clients/new-overload-is-standing-after-rows-shift.md)
- [A new violation between two scrapes raised no alert](clients/new-violation-between-two-scrapes-raises-no-alert.md)
- [A note wrote its own lines in the command](clients/note-writes-its-own-lines-in-the-command.md)
- [Notes on many alarms took gigabytes](clients/notes-on-many-alarms-take-gigabytes.md)
- [One read exhausted the memory](clients/one-read-exhausts-memory.md)
- [One command started over a hundred studies](clients/one-study-command-starts-hundreds.md)
- [An outage's view was silent on its settled collapse](clients/outage-view-is-silent-on-its-settled-collapse.md)
- [Over a million violations ended the alerts](clients/over-a-million-violations-end-the-alerts.md)
- [An alert ended when a neighbour's outage began to collapse](clients/overload-alert-ends-when-the-outage-collapses.md)
- [An overload was cleared as it got worse](clients/overload-clears-as-it-gets-worse.md)
- [An overload was cleared because the outage darkened a neighbour](clients/overload-clears-because-the-outage-darkens-a-neighbour.md)
- [An overloaded tie was shown as unrated](clients/overloaded-tie-shown-as-unrated.md)
- [A parted replica refused its old solutions](clients/parted-replica-refuses-old-solutions.md)
- [A paused replica put an old model back](clients/paused-replica-puts-an-old-model-back.md)
- [The Python client failed at a structure with no fields](clients/python-client-fails-at-an-empty-struct.md)
- [A case with an odd `bus` gave way to another in the same file](clients/python-client-registers-the-other-case.md)
- [The Python client wrote out an unused full matrix](clients/python-client-spells-out-a-dense-matrix.md)
- [The Python client wrote out every cell of a sparse matrix](clients/python-client-spells-out-unused-matrices.md)
- [Python's events stopped at a label](clients/python-events-break-at-a-label.md)
- [Python's history rounded large IDs](clients/python-history-rounds-large-ids.md)
- [The Python client dropped a MAT file's fields](clients/python-mat-drops-fields.md)
- [The Python client blamed the healthy centers](clients/python-wait-blames-the-healthy-centers.md)
- [A rating of 0 cleared an overload](clients/rating-of-zero-clears-an-overload.md)
- [Readers of a long list of violations exhausted the memory](clients/readers-of-violations-exhaust-memory.md)
- [The refusals of a cut-off center raised no alert](clients/refusals-of-a-cut-off-center-raise-no-alert.md)
- [A reload silenced the horn](clients/reload-silences-the-horn.md)
- [A removed voltage limit passed for a return](clients/removed-voltage-limit-passes-for-a-return.md)
- [Renaming a line cleared its overload](clients/renaming-a-line-clears-its-overload.md)
- [A repeated try started a second study](clients/repeated-try-starts-a-second-study.md)
- [A restart left an alarm that could not be acknowledged](clients/restart-leaves-an-alarm-that-cannot-be-acknowledged.md)
- [A replica that restarted itself left a client waiting for ever](clients/restart-strands-a-connection.md)
- [A returned alarm came back in silence](clients/returned-alarm-comes-back-in-silence.md)
- [A reused ID passed an acknowledgement to another line](clients/reused-id-passes-an-acknowledgement-to-another-line.md)
- [A solution was shown, and healthy siblings denied it](clients/shown-solution-denied-by-healthy-siblings.md)
- [Six tabs of the console froze](clients/six-console-tabs-freeze.md)
- [Slow readers of the audit log took gigabytes](clients/slow-readers-of-the-audit-log-exhaust-memory.md)
- [A late solution raised again what its estimate had shown](clients/solution-raises-again-what-its-estimate-showed.md)
- [A study's body of rows wedged a replica](clients/study-body-of-rows-wedges-a-replica.md)
- [A study's clients missed a collapse once settled](clients/study-clients-miss-a-collapse-once-settled.md)
- [A study did not say that an outage is not connected](clients/study-does-not-say-not-connected.md)
- [A study hid a split and a neighbour's blackout](clients/study-hides-a-split-and-a-neighbours-blackout.md)
- [A what-if that darkens a neighbour read as a remedy](clients/study-hides-that-it-blacks-out-a-neighbour.md)
- [A study hid that readings were partial](clients/study-hides-that-readings-are-partial.md)
- [Swapped rows cleared an overload](clients/swapped-rows-clear-an-overload.md)
- [A link with a token does nothing in a tab that is already open](clients/token-link-ignored-by-an-open-tab.md)
- [A trend joined two different lines](clients/trend-joins-two-different-lines.md)
- [The trend of a retired line was not found](clients/trend-of-retired-equipment-is-not-found.md)
- [A turned line lost its acknowledgement](clients/turned-line-loses-its-acknowledgement.md)
- [Two first writes without a rank were both confirmed](clients/two-first-writes-without-a-rank-both-confirm.md)
- [`until` skipped solutions that were measured out of order](clients/until-skips-solutions-measured-out-of-order.md)
- [The upgrade acknowledged what a late estimate had raised](clients/upgrade-acknowledges-what-a-late-estimate-raised.md)
- [A center's vanished load gave its neighbours no caution](clients/vanished-load-gives-neighbours-no-caution.md)
- [A parted replica called a published snapshot pending](clients/wait-stays-pending-at-parted-replica.md)
- [Waiting reads leaked at a stop](clients/waiting-reads-leak-at-a-stop.md)
- [`watch` skipped outcomes after every center was restored](clients/watch-skips-outcomes-after-a-restore.md)
- [A quiet `watch` still skips outcomes after every center is restored](clients/watch-still-skips-after-a-restore.md)
- [A wide allowance hid a wrong load](clients/wide-allowance-hides-a-wrong-load.md)
- [The wrong center was told that its loads add up](clients/wrong-center-is-told-that-its-loads-add-up.md)

## Commands

- [A card carried no DC lines](commands/card-carries-no-dc-lines.md)
- [A center with two sites could not run `recover`](commands/center-with-two-sites-cannot-recover.md)
- [Commands waited a cycle at a paused replica](commands/commands-wait-a-cycle-at-a-paused-replica.md)
- [`export --csv` changed names in the middle](commands/csv-export-changes-names-in-the-middle.md)
- [`export --csv` dropped DC lines and the misfit](commands/csv-export-drops-dc-lines-and-the-misfit.md)
- [`down` left running the replicas of a center whose folder is a link](commands/down-misses-a-linked-center.md)
- [The dry run called a backup site in step that was cut off](commands/dry-run-at-a-cut-off-backup-says-in-step.md)
- [The dry run counted standbys that could not start](commands/dry-run-passes-a-standby-that-cannot-start.md)
- [export gave the wrong exit codes](commands/export-exit-codes.md)
- [export hid a solution's age, and an island with no solution](commands/export-hides-age-and-unsolved-island.md)
- [An export with iron losses solved to other voltages](commands/export-with-iron-losses-solves-elsewhere.md)
- [An export with a zero impedance could not be solved](commands/export-with-zero-impedance-unsolvable.md)
- [An exported case had a looser limit](commands/exported-case-has-a-looser-limit.md)
- [An exported case lost its limits](commands/exported-case-loses-the-limits.md)
- [Growth made a majority of one mistyped limit](commands/growth-triples-one-mistyped-retention-limit.md)
- [`history` gave an own outage to another center](commands/history-gives-an-own-outage-to-another-center.md)
- [Leads in the operator's commands](commands/leads-in-the-operators-commands.md)
- [Files with another extension were skipped](commands/misnamed-study-files-skipped.md)
- [Names sent control codes to the terminal](commands/names-send-control-codes-to-the-terminal.md)
- [`node` as root locked the service out](commands/node-run-as-root-locks-the-service-out.md)
- [The operator's folder never learned an adopted charter](commands/operators-folder-never-gets-the-charter.md)
- [Three small faults of pack, split and backup](commands/pack-split-and-backup-leads.md)
- [A paired boundary stayed a fixed load](commands/paired-boundary-stays-a-fixed-load-unannounced.md)
- [`place` named no file for a typo](commands/place-names-no-file-for-a-typo.md)
- [relieve took a name of digits for a number](commands/relieve-takes-a-name-of-digits-for-a-number.md)
- [A repeated takeover denied the loss of the first](commands/repeated-takeover-says-nothing-is-lost.md)
- [The commands blamed the healthy centers](commands/replay-blames-the-healthy-centers.md)
- [Replay gives up on a slow center](commands/replay-gives-up-on-a-slow-center.md)
- [A running replay kept a replaced model](commands/replay-keeps-the-old-model.md)
- [replay lost its model at a parted replica](commands/replay-loses-its-model-at-a-parted-replica.md)
- [replay passed over a model that was loaded again](commands/replay-passes-over-a-reloaded-model.md)
- [replay solved a model that had been taken back](commands/replay-solves-a-withdrawn-model.md)
- [After an upgrade and a restore, `up` passed over the lost newest model](commands/reread-model-passed-over-after-a-restore.md)
- [A restart put a replaced model back](commands/restart-puts-a-replaced-model-back.md)
- [A restore lost a rollback, and `up` did not make it again](commands/restore-loses-a-rollback.md)
- [A rollback at an upgrade was passed over](commands/rollback-at-an-upgrade-is-passed-over.md)
- [A rollback beside an earlier release's replicas was passed over](commands/rollback-beside-old-replicas-is-passed-over.md)
- [A charter that root fetched became root's](commands/root-takes-over-a-fetched-charter.md)
- [While one place was vacant, a takeover needed no standby](commands/second-takeover-needs-no-standby.md)
- [A folder named `Snapshots` is passed over](commands/snapshots-folder-with-a-capital-passed-over.md)
- [Standbys waited at the backup replica's old address](commands/standbys-lose-a-backup-replica-that-moves.md)
- [A takeover left a center of four with two replicas](commands/takeover-leaves-an-even-center-without-a-majority.md)
- [A takeover's losses left out the audit log and the advisory setting](commands/takeover-loses-audit-entries-unannounced.md)
- [After a restore, `up` put an outdated model over the newest](commands/up-after-a-restore-puts-an-old-model-back.md)
- [After a restore, `up` made a rollback again that had been undone](commands/up-after-a-restore-revives-an-undone-rollback.md)
- [`up` passed over changed files](commands/up-passes-over-changed-files.md)
- [`up` stopped a healthy replica on a full disk](commands/up-stops-a-healthy-replica-on-a-full-disk.md)
- [`up` stopped a healthy replica over a model that was no longer used](commands/up-stops-a-replica-over-a-stale-model.md)
- [`up` undoes a rollback that was made over HTTP](commands/up-undoes-a-rollback-over-http.md)
- [An upgrade gave a center a second model](commands/upgrade-registers-a-second-model.md)
- [`verify` denied a solution that had just been published](commands/verify-denies-a-solution-just-published.md)
- [`watch` said that no replica was serving](commands/watch-says-no-replica-is-serving.md)

## Controls

- [A listed scheme changed the survivor on one path only](controls/a-listed-scheme-changes-the-survivor.md)
- [Activation refuses a tapped tie](controls/activation-refuses-a-tapped-tie.md)
- [The audit faulted right stages of named models](controls/audit-faults-right-stages.md)
- [A neighbour's scheme that cut a DC line left a stage undetermined](controls/borders-leave-a-settled-state-undetermined.md)
- [An island whose condenser watches another was unsolved, and not dark](controls/condenser-island-is-unsolved-not-dark.md)
- [A condenser that watches another island ended the base case](controls/condenser-that-watches-another-island-throws.md)
- [Outages ignored a DC setpoint that only the snapshot gave](controls/converter-starts-to-hold-voltage.md)
- [A dead tie fired its scheme](controls/dead-tie-fires-its-scheme.md)
- [A neighbour's devices left a solvable stage undetermined](controls/devices-in-two-islands-leave-a-stage-undetermined.md)
- [A unit with a huge PMAX lost its room to go down](controls/huge-pmax-loses-its-room-down.md)
- [A capacitor bank that was off was said to step down](controls/idle-raw-capacitor-is-said-to-step.md)
- [Iron losses stayed when a transformer opened](controls/iron-losses-stay-when-a-transformer-opens.md)
- [A huge PMAX got the snapshot refused](controls/largest-number-as-pmax.md)
- [A huge reactive limit gave a unit 0 MVAr](controls/largest-number-as-reactive-limit.md)
- [A listed breaker moved a remote share](controls/listed-breaker-moves-a-remote-share.md)
- [Listing a switch changed the base case's start](controls/listed-switch-changes-the-start.md)
- [Listed switches moved other states](controls/listed-switches-move-other-states.md)
- [Listing a breaker changes reactive shares](controls/listing-a-breaker-changes-reactive-shares.md)
- [Listing a breaker loses the setpoint](controls/listing-a-breaker-loses-the-setpoint.md)
- [Listing a breaker moves the slack](controls/listing-a-breaker-moves-the-slack.md)
- [Listing a load changes what others lose](controls/listing-a-load-changes-what-others-lose.md)
- [Negative load offsets shed load](controls/negative-load-offsets-shed-load.md)
- [Negative scale sheds more than the load](controls/negative-scale-sheds-more-than-the-load.md)
- [Neighbours relay leaves the wrong part lit](controls/neighbours-relay-leaves-the-wrong-part-lit.md)
- [One scheme offset another's shedding](controls/one-scheme-offsets-anothers-shedding.md)
- [Groups that work against each other](controls/opposed-groups.md)
- [Outage of an open line fires its scheme](controls/outage-of-an-open-line-fires-its-scheme.md)
- [Pump that a scheme sheds is not lost load](controls/pump-that-a-scheme-sheds-is-not-lost-load.md)
- [Relieved taps bent a settled stage's curve](controls/relieved-taps-bend-the-curve.md)
- [The trip of a remote plant was called a collapse](controls/remote-plants-trip-called-a-collapse.md)
- [Scheme closes what the outage took](controls/scheme-closes-what-the-outage-took.md)
- [Scheme listed first fires for an open switch](controls/scheme-listed-first-fires-for-an-open-switch.md)
- [Scheme moves only half of a ties tap](controls/scheme-moves-only-half-of-a-ties-tap.md)
- [Scheme starts a unit with senseless limits](controls/scheme-starts-a-unit-with-senseless-limits.md)
- [Scheme takes a unit past its reactive limit](controls/scheme-takes-a-unit-past-its-reactive-limit.md)
- [Scheme that only trips is not shown](controls/scheme-that-only-trips-is-not-shown.md)
- [The audit faulted a legal settled stage](controls/settled-stage-of-a-lost-busbar-is-wrong.md)
- [Settling lit the part that had gone dark](controls/settling-lights-the-dark-part.md)
- [The slack stayed put when a scheme started or stopped the largest unit](controls/slack-ignores-a-schemes-unit.md)
- [A standby DC line with swapped limits was published out of balance](controls/standby-dc-line-with-swapped-limits.md)
- [A condenser that regulates another island keeps a part alive after an outage](controls/stray-condenser-keeps-a-part-after-an-outage.md)
- [A plant that regulates another island left a pocket unsolved](controls/stray-unit-unsolves-a-pocket-by-the-cut.md)
- [Tap steps the wrong way after the outage](controls/tap-steps-the-wrong-way-after-the-outage.md)
- [Overlapping tap tables of one reactance are refused](controls/tap-tables-of-one-reactance-are-refused.md)
- [Trigger in MW ignores a reverse flow](controls/trigger-in-mw-ignores-a-reverse-flow.md)
- [Two unlike tables of one tap are refused](controls/unlike-tap-tables-are-refused.md)
- [What a scheme switches in is never watched](controls/what-a-scheme-switches-in-is-never-watched.md)

## Fast path

- [A coupler on a feeder of kilowatts](fast-path/a-coupler-on-a-feeder.md): A state that was stored whole kept the error of a coupler's rounding
- [A neighbour's last plant touches a limit on the way](fast-path/a-neighbours-last-plant-touches-a-limit.md)
- [An outage was called connected past a dip that only its middle has](fast-path/connected-past-a-dip-in-the-lanes.md)
- [The fast path passed a wide turn](fast-path/connected-past-a-wide-turn.md)
- [A feeder with a coupler of no impedance on one of its own buses is inexact](fast-path/coupler-on-the-feeder-still-inexact.md)
- [A coupler of no impedance widened the tolerance of a feeder](fast-path/coupler-widens-a-feeders-tolerance.md)
- [A stray switch turned the narrow tolerances off](fast-path/debug-switch-turns-the-tolerances-off.md)
- [Harmless dips leave the fast path](fast-path/harmless-dips-leave-the-fast-path.md)
- [Outages of many rows exhausted a replica's memory](fast-path/large-outages-exhaust-memory.md)
- [Rings of cables sent nearly every outage down the general path](fast-path/meshed-feeders-all-take-the-general-path.md)
- [Solved outages were four tolerances out at the far end of a long area](fast-path/outage-angles-out-by-four-tolerances.md)
- [A bus that hangs on weak ties was solved 5e-4 pu from exact](fast-path/outage-inexact-behind-a-reserve-tie.md)
- [Outages on a low-voltage feeder were 17 tolerances out](fast-path/outage-inexact-on-low-voltage-feeders.md)
- [A solved outage was inexact where one unit had all the headroom](fast-path/outage-inexact-with-little-headroom.md)
- [A board on its reserve cable was 50 tolerances out](fast-path/reserve-feed-escapes-the-narrow-tolerance.md)
- [A feeder left on a neighbour's cable was solved 0.005 pu from exact](fast-path/reserve-tie-escapes-the-narrow-tolerance.md)
- [Rounding passed the test of switching plants](fast-path/rounding-passes-the-plants-test.md)
- [Short lines were wrong where all load is shunts](fast-path/short-lines-and-no-constant-power-load.md)
- [An answer was rebuilt from the wrong predecessor](fast-path/wrong-outage-after-a-kill-among-unlike-processors.md)

## Files

- [A pocket's slack depended on the borders](files/a-pockets-slack-depended-on-the-borders.md)
- [The activation ended a feed whose first file was gone](files/activation-ends-a-feed-whose-first-file-is-gone.md)
- [A machine that a study adds has its plant's whole range](files/added-machine-has-its-plants-range.md)
- [A unit in another island gets idle members refused](files/another-island-keeps-idle-units-idle.md)
- [An apostrophe in a name moves a RAW bus out of its area](files/apostrophe-in-a-name-moves-a-bus-out-of-its-area.md)
- [Of two ZIPs whose files have the same names, only the last is read](files/archives-with-like-file-names-lose-a-country.md)
- [`--area` dropped the rating of a winding that feeds an outsider](files/area-import-drops-the-rating-of-an-own-winding.md)
- [An area's import dropped the taps of its infeeds without a word](files/area-import-drops-the-taps-of-its-infeeds.md)
- [The flow to a non-member stayed that of the first RAW export](files/area-import-freezes-the-flow-to-outsiders.md)
- [`--area` is refused for a neighbour's equipment](files/area-import-is-refused-for-a-neighbours-equipment.md)
- [A breaker to an outsider carried nothing](files/area-import-loses-the-flow-over-a-border-breaker.md)
- [An area's import mishandled overload management at a tie](files/area-import-mishandles-overload-management-at-a-tie.md)
- [`--area` misjudges the flow through three windings](files/area-import-misjudges-the-flow-through-three-windings.md)
- [An automatic split cut at a rated switch](files/automatic-split-cuts-at-a-rated-switch.md)
- [A line with a blank circuit is no tie after an upgrade](files/blank-circuit-loses-its-tie-in-an-upgrade.md)
- [The borders can move a feeder's bound by a step](files/borders-step-a-feeders-bound.md)
- [A border switched off the load at a bay](files/borders-switch-off-a-boundarys-load.md)
- [Two injections at a boundary point count as none, and a disconnected one counts](files/boundary-injections-are-lost-or-invented.md)
- [A CGMES 3 boundary file that declares the equipment profile makes every exchange 0 MW](files/boundary-set-under-the-equipment-profile-loses-all-exchanges.md)
- [A branch into itself wrote past a heap block](files/branch-into-itself-corrupts-the-heap.md)
- [A branch into itself killed every replica of a center](files/branch-into-itself-kills-a-center.md)
- [A bus name that is another bus's number moved a load](files/bus-name-that-is-a-number-moves-a-load.md)
- [A boundary set with a `dcat:Dataset` header is refused as cut off](files/cgmes-boundary-set-with-a-dataset-header-is-refused.md)
- [An estimator's `SvInjection` is taken with the wrong sign](files/cgmes-bus-injection-has-the-wrong-sign.md)
- [A static var compensator from CGMES loses its slope](files/cgmes-compensator-loses-its-slope.md)
- [A DC converter that holds a power factor makes no reactive power](files/cgmes-converter-at-a-power-factor-makes-no-reactive-power.md)
- [A CGMES 3 line carries power through its open Cut, and a Clamp feeds nothing](files/cgmes-cuts-and-clamps-are-ignored.md)
- [A CGMES DC line follows a target that its control mode does not use](files/cgmes-dc-line-ignores-its-control-mode.md)
- [A DC line that the SSH disconnects goes on carrying its order](files/cgmes-disconnected-dc-line-carries-power.md)
- [An equivalent branch with another impedance in each direction is made symmetric](files/cgmes-equivalent-branch-is-made-symmetric.md)
- [A CGMES feed sent nothing to non-members](files/cgmes-feed-drops-the-flow-to-outsiders.md)
- [Closed fuses and disconnecting circuit breakers vanish from a CGMES 3 network](files/cgmes-fuses-and-disconnecting-breakers-vanish.md)
- [CGMES identifiers that differ by a blank were merged](files/cgmes-identifiers-that-differ-by-a-blank-are-merged.md)
- [Equipment that a CGMES 3 SSH takes out of service stays in the solution](files/cgmes-in-service-is-ignored.md)
- [CGMES limits on a whole transformer, on a breaker, or at a tie's boundary end vanish](files/cgmes-limits-on-transformers-and-breakers-vanish.md)
- [A CGMES load whose characteristic leaves out its zeros becomes constant power](files/cgmes-load-shares-without-their-zeros-are-dropped.md)
- [Two neighbours on one CGMES boundary set get no ties if only one exports nodes and breakers](files/cgmes-neighbours-ties-are-not-paired.md)
- [Taps and capacitors that stand between two steps are rounded](files/cgmes-positions-between-steps-are-rounded.md)
- [A branch end with two CGMES limit sets gets no limit at all](files/cgmes-second-limit-set-drops-all-limits.md)
- [Of a transformer's two tap changers, one stays at its normal step whatever the SSH says](files/cgmes-second-tap-changer-never-moves.md)
- [A CGMES tap changer on manual still moves, and hides a violation](files/cgmes-tap-on-manual-still-moves.md)
- [A CGMES flag of `true` with blanks round it is read as false](files/cgmes-true-with-blanks-is-read-as-false.md)
- [A unit or load that the importer says is "taken as idle" runs at its planning figure](files/cgmes-unit-said-to-be-idle-runs.md)
- [A CGMES unit that states one reactive limit gets neither](files/cgmes-unit-with-one-reactive-limit-has-none.md)
- [CGMES identifiers written as `urn:uuid:` give a grid with no load, or a false refusal](files/cgmes-urn-identifiers-give-an-empty-grid.md)
- [CGMES voltage limits move to other busbars, or are lost](files/cgmes-voltage-limits-move-between-busbars.md)
- [A CGMES archive that also holds a manifest is refused](files/cgmes-with-a-manifest-is-refused.md)
- [A CGMES 3 DC line carries 0 MW if its converters state only the targets that they follow](files/cgmes3-dc-line-without-unused-targets-carries-nothing.md)
- [One solar, wind or battery plant gets a CGMES 3 network refused](files/cgmes3-solar-and-battery-plants-are-refused.md)
- [CGMES 3 voltage limits are dropped unless their type has one particular name](files/cgmes3-voltage-limits-are-dropped.md)
- [CGMES 3 without breakers got an outage of everything](files/cgmes3-without-breakers-gets-a-blackout-outage.md)
- [A chosen reference wakes an idle unit](files/chosen-reference-wakes-an-idle-unit.md): If a center's own file has no swing bus, and each of its plants has a running unit at 0 MW or below, one of those shares the slack.
- [A converter outlives the line that a study closed](files/closed-converter-outlives-its-line.md)
- [A comma still split a number](files/comma-still-splits-a-number.md)
- [A compensator that regulates a line's reactive flow is given that flow as its own output](files/compensator-takes-a-flow-target-as-its-output.md)
- [A statement sheds more than it names](files/con-amount-follows-the-imported-load.md)
- [A list could not open a multi-section tie](files/con-cannot-open-a-multi-section-tie.md)
- [A `.con` change of load counts a load behind an open breaker](files/con-change-counts-a-dark-load.md)
- [A change in MW was shared with units that are off](files/con-change-is-shared-with-units-that-are-off.md)
- [A change of load misses a negative load](files/con-change-misses-a-negative-load.md): A `.con` change in MW never makes a negative load more negative. At a bus with loads of 100 and -80 MW, an increase of 30 MW adds 150.
- [A small change was multiplied by loads that nearly cancel](files/con-change-multiplies-loads-that-nearly-cancel.md)
- [A plant that a list set to 0 MW stayed at its PMIN](files/con-generation-set-to-zero-stays-at-pmin.md)
- [An increase ignores the loads that a study switches](files/con-increase-ignores-a-studys-switching.md)
- [A `.con` list with 17 moves is refused](files/con-list-of-17-moves-is-refused.md)
- [A `.con` list stayed as it was worked out for the first export](files/con-list-stays-as-in-the-first-export.md)
- [Lists that move a percentage, or open a multi-section line, were refused](files/con-lists-with-percent-moves-and-long-lines.md)
- [A move ignores the loads that a study switches](files/con-move-ignores-a-studys-switching.md)
- [`MOVE` lost the load's reactive power](files/con-move-loses-the-reactive-load.md)
- [A move of generation invented power](files/con-move-of-generation-invents-power.md)
- [Moving a whole load registers a model in each cycle](files/con-move-registers-a-model-each-cycle.md)
- [A load that was removed is moved](files/con-moves-a-removed-load.md)
- [Load is moved off a bus that feeds in](files/con-moves-load-off-an-infeed.md)
- [Load is moved from a bus that has none](files/con-moves-load-that-is-not-there.md)
- [`DISCONNECT THREEWINDING AT BUS` opens all windings](files/con-opens-all-windings-for-one.md)
- [A rule skipped a transformer with a line's buses and circuit](files/con-rule-skips-a-transformer-beside-a-line.md)
- [A second change of a plant undid the first](files/con-second-change-undoes-the-first.md)
- [A load that is set ignores a study's switching](files/con-set-ignores-a-studys-switching.md)
- [A load that is shed becomes a capacitor](files/con-shed-load-becomes-a-capacitor.md): If a `.con` statement takes more MW off a bus than it draws, its loads stop at 0 MW but their reactive power goes on below 0.
- [A statement that fits a line and a transformer took one in silence](files/con-statement-fits-a-line-and-a-transformer.md)
- [A converter stopped if the open bay was in another center](files/converter-stops-when-its-far-bay-is-in-another-center.md)
- [A converter that ran alone was switched off](files/converter-that-runs-alone-is-switched-off.md)
- [Two coupled plants had one share](files/coupled-plants-lose-a-share.md)
- [In a study, an imported unit of fixed output makes up for its own reduction](files/curtailed-wind-park-takes-the-slack.md)
- [A cut-off .con file with a SKIP block was taken](files/cut-off-con-file-with-a-skip-block-is-taken.md)
- [A damaged MAT file took much memory](files/damaged-mat-file-takes-much-memory.md)
- [An outsider that is switched off stops the feed](files/dark-outsider-stops-the-feed.md)
- [An export named by its date became snapshot 2027](files/dated-file-name-becomes-the-snapshot-id.md)
- [A DC point between two owners was joined as AC](files/dc-boundary-point-becomes-an-ac-line.md)
- [With `--area`, a DC line is lost at one end only](files/dc-line-between-members-is-lost-at-one-end-only.md)
- [No center studies the loss of a whole DC line between members](files/dc-line-between-members-is-never-lost-whole.md)
- [A DC line from a dead bus delivers](files/dc-line-from-a-dead-bus-delivers.md): With `--area`, a DC line keeps its power though the file has its far bus isolated or dark.
- [A DC line to a neighbour without units is off](files/dc-line-to-a-stub-is-off.md)
- [A DC line's losses vanished in later CGMES exports](files/dc-losses-vanish-in-later-exports.md)
- [Ditto marks swallowed rows](files/ditto-marks-swallow-rows.md)
- [A diverged export set the flows to non-members](files/diverged-export-gives-outsiders-false-flows.md)
- [Three readings registered a model in each cycle](files/drifting-readings-register-a-model-each-cycle.md)
- [An equivalent branch at a border acted as a transformer](files/equivalent-branch-at-a-border-gets-a-false-ratio.md)
- [An external grid's setpoint overruled that of the machine beside it](files/equivalent-overrules-a-machines-setpoint.md)
- [An estimator's mismatches register a model each cycle](files/estimators-mismatches-register-a-model-each-cycle.md)
- [An export from a fast clock was never submitted](files/export-from-a-fast-clock-is-never-submitted.md)
- [An export from before the first file brought its topology back](files/export-older-than-the-first-file-brings-its-topology-back.md)
- [A pocket that exports hid the overload of its second line](files/exporting-pocket-hides-an-overload.md)
- [An extended ward made real power](files/extended-ward-makes-real-power.md)
- [A far end's shunt registers a model at each step of a tap](files/far-shunt-registers-a-model-at-each-tap-step.md)
- [A fault was traced through a disconnected line](files/fault-spreads-through-a-disconnected-line.md)
- [Feeds and replicas waited for each other after a restore](files/feeds-and-replicas-wait-for-each-other-after-a-restore.md)
- [Fields that the importer passed over, and files that it refused](files/fields-that-the-importer-passed-over.md)
- [A file cut inside its last number was taken](files/file-cut-inside-its-last-number-is-taken.md)
- [The first of two joined files was dropped](files/first-of-two-joined-files-dropped.md)
- [Equivalent injections, and units that the file excludes from balancing, take the slack](files/fixed-injections-take-the-slack.md)
- [A plant without a reactive range ignored its stated output](files/fixed-plant-ignores-its-qg.md)
- [A flat export with a swing angle passed for solved](files/flat-export-with-a-swing-angle-passes-for-solved.md)
- [One missing row in a CGMES tap table puts the phase shifter at 0°](files/gap-in-a-tap-table-zeroes-the-phase-shifter.md)
- [A gap in an SV invents the flow to a non-member](files/gap-in-an-sv-invents-a-flow.md)
- [Missing voltages gave a tie to a non-member no flow](files/gaps-in-a-files-voltages.md)
- [A MAT file of version 7.3 with many names is refused](files/hdf5-mat-file-with-many-names-refused.md)
- [The identifiers 007 and 7 collided](files/identifiers-007-and-7-collide.md)
- [Idle members are refused if their file is rounded the wrong way](files/idle-members-are-refused-by-rounding.md)
- [Members whose units all stand at zero are refused](files/idle-members-leave-no-slack.md)
- [An idle namesake displaces a live tie](files/idle-namesake-displaces-a-live-tie.md): With `--area`, if ties share a circuit identifier and one of lower impedance is added or left out, even an idle one, a live tie can become a fixed load, or every snapshot is refused.
- [An idle pocket could not get its losses](files/idle-pocket-lacks-its-losses.md)
- [A unit that stood still got every export refused](files/idle-unit-gets-every-export-refused.md)
- [An area whose units all stand at zero is refused](files/idle-units-leave-no-slack.md)
- [An IIDM compensator that is off makes its last reactive setpoint](files/iidm-compensator-that-is-off-makes-reactive-power.md)
- [An IIDM limit without a duration hid the permanent one](files/iidm-limit-without-a-duration-hides-the-permanent-one.md)
- [An IIDM file with limits of the kind LOW is refused](files/iidm-low-limits-are-refused.md)
- [An IIDM file in JSON is refused if it is named `.json`](files/iidm-named-json-is-refused.md)
- [Of an IIDM branch's selected limit groups, only the last counts](files/iidm-only-the-last-selected-limit-group-counts.md)
- [An IIDM tie line was named by its halves](files/iidm-tie-line-loses-its-identifier.md)
- [The importer moves the reference away from an external grid that starts at 0 MW](files/import-moves-the-reference-off-the-external-grid.md)
- [A whole network imports, and `split` then refuses the importer's own outage list](files/imported-network-cannot-be-split.md)
- [The importer could not restart once its list named later equipment](files/importer-cannot-restart-once-the-list-has-grown.md)
- [The importer ended if its center was down at the start](files/importer-ends-if-its-center-is-down-at-the-start.md)
- [The importer ended when its log could not be written](files/importer-ends-when-its-log-cannot-be-written.md)
- [The importer ended if its folder and its center were away together](files/importer-ends-when-share-and-center-are-both-away.md)
- [A running importer never took renewed tokens](files/importer-keeps-its-old-tokens.md)
- [An importer that was killed at a new model could not restart](files/importer-killed-at-a-new-model-cannot-restart.md)
- [After a restore, a running importer had every export refused](files/importer-never-registers-a-model-that-a-restore-lost.md)
- [The importer outlived SIGTERM](files/importer-outlives-sigterm.md)
- [Infeed taps ran away, and kept a shunt from moving](files/infeed-taps-run-away-and-block-a-shunt.md)
- [A tie was lost with its namesake](files/last-of-two-like-ties-is-no-tie.md)
- [An overload that an IIDM file allows for 60 s is published with 0 s allowed](files/last-step-of-a-limit-ladder-allows-no-time.md)
- [A breaker that a later SSH opens stays closed, if the model was read as buses and branches](files/later-ssh-opens-a-breaker-that-stays-closed.md)
- [A later SSH that lacks a control, an exchange or an open terminal is filled with defaults](files/later-ssh-silently-loses-controls-and-injections.md)
- [Leads on the importer that are no bugs](files/leads-on-the-importer-that-are-no-bugs.md)
- [Legal forms of RAW are refused or misnamed](files/legal-forms-of-raw-are-refused.md)
- [Nearly equal namesakes are paired crosswise](files/like-namesakes-pair-crosswise.md)
- [A list with the word Contingency was read as a .con file](files/list-that-says-contingency-is-read-as-con.md)
- [A listed switch leaks into its loop](files/listed-switch-leaks-into-its-loop.md)
- [Listing a rated breaker moves its flow](files/listing-a-rated-breaker-moves-its-flow.md): Where rated switches form a loop, listing one in an outage changes their flows in the base case. Two like couplers then carry a third and two thirds.
- [Load that was thrown over counted as lost](files/load-that-is-thrown-over-counts-as-lost.md)
- [A converter kept an island alive](files/lone-converter-keeps-an-island-alive.md)
- [A longer cycle ended all publishing of exports that are numbered by time](files/longer-cycle-ends-all-publishing.md)
- [A lower `--outage-rating` was ignored](files/lower-outage-rating-is-ignored.md)
- [A lower outage rating was judged in MVA](files/lower-outage-rating-is-judged-in-mva.md)
- [Each machine of a CGMES generating unit gets the whole unit's PMAX](files/machines-of-one-unit-each-get-its-whole-pmax.md)
- [A MAT file of version 7.3 with cells of structures was refused](files/mat-73-with-cells-of-structures-refused.md)
- [The `order` of a solved case was taken for the case](files/mat-of-loose-tables-with-order-refused.md)
- [A MAT file was refused for a sparse matrix beside the case](files/mat-refused-for-a-sparse-matrix-beside.md)
- [A MATLAB `table` in a case was read as empty](files/mat-table-object-read-as-empty.md)
- [A sound MAT file with a MATLAB string was refused as damaged](files/mat-with-strings-refused-as-damaged.md)
- [A last table that had lost its name was dropped](files/mat-zeroed-last-table-dropped.md)
- [A mixed load registers a model in each cycle](files/mixed-load-registers-a-model-each-cycle.md): With `--watch`, a RAW load that has both a constant part and one that follows the voltage registers a new model whenever their ratio changes.
- [A move at a negative load counted as lost](files/move-off-a-negative-load-counts-as-lost.md)
- [An export that moved the swing bus was solved with the old one](files/moved-swing-bus-is-ignored-by-the-watch.md)
- [An ordinary move of a RAW tap registered a new model](files/moving-a-tap-registers-a-new-model.md)
- [A neighbour's equipment got files other than RAW refused](files/neighbours-equipment-refuses-other-formats.md)
- [A neighbour's idle unit got a RAW file refused](files/neighbours-idle-unit-gets-the-raw-file-refused.md)
- [With `--area`, a neighbour's transformer is lost by one winding](files/neighbours-transformer-is-lost-by-one-winding.md)
- [A new import was refused until the activation, with no word of why](files/new-import-is-refused-until-the-activation.md)
- [Nobody judges an outsider's end of a tie](files/nobody-judges-an-outsiders-end.md)
- [Octave's blocks were misread](files/octave-blocks-misread.md)
- [The importer took an older default list for the user's own](files/older-default-list-is-refused.md)
- [An open breaker at a boundary point carries power](files/open-breaker-at-a-boundary-carries-power.md)
- [An open line to an outsider raises an alarm](files/open-line-to-an-outsider-raises-an-alarm.md): With `--own`, a line to an unpaired boundary that is off, while the file keeps its injection, raises `dark_here` though all the center's buses are live.
- [Opening one end of a line registers a new model](files/opening-one-end-registers-a-new-model.md)
- [A cycle's export with a CGMES 3 Operation profile is refused](files/operation-profile-is-taken-for-new-equipment.md)
- [Ordinary `.con` files are refused](files/ordinary-con-files-are-refused.md)
- [Ordinary pandapower equipment was refused](files/ordinary-pandapower-equipment-is-refused.md)
- [The outage of a unit lowered its plant's RMPCT](files/outage-of-a-unit-lowers-its-plants-share.md)
- [Outage of a winding leaves the other two](files/outage-of-a-winding-leaves-the-other-two.md)
- [The overload of a coupler was no violation](files/overload-of-a-coupler-is-not-judged.md)
- [A paired DC line runs on when it is switched off](files/paired-dc-line-ignores-its-status.md)
- [`--area 2` keeps pandapower's zone 10](files/pandapower-area-is-another-zone.md)
- [A DC line in another zone ended an import with a traceback](files/pandapower-dc-line-abroad-gives-a-traceback.md)
- [A pandapower line to an idle bus loses its charging](files/pandapower-line-to-an-idle-bus-loses-its-charging.md)
- [pandapower's external grid does not hold its voltage](files/pandapower-slack-does-not-hold-its-voltage.md)
- [A pandapower file's stored options are ignored](files/pandapower-stored-options-are-ignored.md)
- [A pandapower tap at the star point was ignored](files/pandapower-tap-at-the-star-point-is-ignored.md)
- [A phase shifter between its steps registers a model each cycle](files/phase-shifter-between-steps-registers-a-model-each-cycle.md)
- [A phase shifter that is to hold a line's flow holds its own, and steps the wrong way](files/phase-shifter-holds-its-own-flow-for-a-lines.md)
- [A plant behind step-up transformers lost share with a unit](files/plant-behind-step-ups-loses-its-share.md)
- [Buses that only a non-member feeds are dark](files/pocket-fed-by-an-outsider-is-dark.md)
- [A boundary of unknown size fed a pocket without limit](files/pocket-is-lit-by-half-its-need.md)
- [A pocket with a small net infeed lost its overloads](files/pocket-with-a-small-infeed-hides-an-overload.md)
- [A pocket is an island, and an outsider has no size](files/pockets-are-islands.md)
- [A rated switch doubled a bus in the results](files/rated-switch-doubles-a-bus.md)
- [Units fought across a rated switch during an upgrade](files/rated-switch-parts-a-plant-under-0-7.md)
- [The limit of a busbar coupler is dropped without a word](files/ratings-of-couplers-are-dropped.md)
- [Names from RAW 34 and RAWX gained a blank](files/raw-34-names-gain-a-blank.md)
- [A breaker of RAW 36 loses its rating set](files/raw-36-breaker-loses-its-rating.md)
- [A RAW converter passed its SMAX and IMAX](files/raw-converter-passes-its-rating.md)
- [A RAW DC line runs with a converter that is off](files/raw-dc-line-runs-with-a-converter-that-is-off.md)
- [RAW equipment with STAT 0 runs in a substation](files/raw-equipment-that-is-off-runs-in-a-substation.md)
- [A tap without a range got a RAW file refused](files/raw-idle-tap-range-gets-the-file-refused.md)
- [RAW nodes take the limits of another bus](files/raw-nodes-take-the-limits-of-another-bus.md)
- [RAW of another layout gets a traceback or a false cause](files/raw-of-another-layout-gets-a-traceback-or-a-false-cause.md)
- [A RAW phase shifter took its band in MW for amperes](files/raw-phase-shifter-holds-amperes-for-megawatts.md)
- [RAW's RMPCT is dropped](files/raw-shares-of-remote-regulation-are-dropped.md)
- [A list that named a shunt of no size was refused](files/raw-shunt-of-no-size-gets-a-list-refused.md)
- [A step-up transformer turned every angle](files/raw-step-up-moves-the-reference-off-the-swing-bus.md)
- [A step-up transformer in a RAW unit's record is dropped](files/raw-step-up-transformer-of-a-unit-is-dropped.md)
- [A RAW substation that runs split loses its switches](files/raw-substation-that-runs-split-loses-its-switches.md)
- [A RAW switched shunt with reactors gets wrong steps](files/raw-switched-shunt-with-reactors-gets-wrong-steps.md)
- [An impedance table by angle is read at the ratio](files/raw-table-by-angle-is-read-at-the-ratio.md)
- [A RAW tap with a negative CONT never moves](files/raw-tap-with-a-negative-cont-never-moves.md)
- [A RAW tap with a negative COD moves](files/raw-tap-with-its-control-off-still-moves.md)
- [A RAW unit at a bus of type 1 runs with no remark](files/raw-unit-at-a-load-bus-runs.md)
- [A RAW unit stops regulating when its remote bus is out](files/raw-unit-stops-regulating-when-its-remote-bus-is-out.md)
- [RAWX drops what RAW refuses](files/rawx-drops-what-raw-refuses.md)
- [RealGrid's buses were off, and the importer did not say why](files/realgrid-buses-are-off.md)
- [A refused export replaced the center's model](files/refused-export-replaces-the-model.md)
- [A folder that looked empty for a moment had all old exports submitted again](files/remounted-share-replays-every-old-export.md)
- [Lines that share a circuit were paired in the order of the files](files/repeated-circuits-pair-in-the-files-order.md)
- [A restarted importer went by a refused export](files/restart-of-the-watch-goes-back-to-an-old-topology.md)
- [A restarted importer took an unsolved export](files/restarted-importer-takes-an-unsolved-export.md)
- [Retiring the last record of a UCTE file got every export refused](files/retired-ucte-line-gets-every-export-refused.md)
- [A transformer that neighbours write from opposite ends founds no federation](files/reversed-transformer-founds-no-federation.md)
- [A ring that a non-member feeds at both ends loses a half](files/ring-fed-at-both-ends-loses-a-half.md)
- [Rounded voltages decided the flow over a border breaker](files/rounded-voltages-decide-a-border-breakers-flow.md)
- [Rows above the header were dropped](files/rows-above-the-header-dropped.md)
- [Short rows of a model take gigabytes](files/short-rows-of-a-model-take-gigabytes.md)
- [A shunt between two steps settles past its rating](files/shunt-between-steps-settles-past-its-rating.md)
- [A non-member's plant of 6 MW carried 90](files/small-plant-abroad-carries-a-pocket.md)
- [One small unit got a fed area's exports refused](files/small-unit-gets-a-fed-area-refused.md)
- [A solar plant makes a cut-off feeder the main part](files/solar-plant-makes-a-cut-off-feeder-the-main-part.md)
- [A solved position between two steps was rounded](files/solved-tap-between-steps-is-rounded.md)
- [Solved tap positions are passed over](files/solved-tap-positions-are-passed-over.md)
- [A center with a second line to one boundary point cannot import its file](files/spare-line-at-a-boundary-point-refuses-the-center.md)
- [Losing the spur to a small unit blacked out a fed area](files/spur-to-a-small-unit-blacks-out-a-fed-area.md)
- [A left-over SV overrode the tap of a newer SSH](files/stale-sv-overrides-a-newer-tap.md)
- [Closing a converter's breaker got every snapshot refused](files/stop-line-moves-a-terminal.md)
- [A study closes a line to an outsider in vain](files/study-closes-an-outer-line-in-vain.md)
- [A .sub file for transfer studies was refused](files/sub-file-with-participation-is-refused.md)
- [An unknown `.sub` line drops a rule's outages](files/subsystem-that-is-not-understood-drops-its-outages.md)
- [A subsystem's records are intersected](files/subsystems-records-are-intersected.md)
- [A table was passed over and never named](files/table-passed-over-and-never-named.md)
- [An export whose ID was taken lost its topology](files/taken-id-loses-an-exports-topology.md)
- [A tap between its steps registered a new model](files/tap-between-steps-registers-a-new-model.md)
- [A tap between two areas got the split refused](files/tap-between-two-areas-gets-the-split-refused.md)
- [Ordinary controls of phase shifters and taps are dropped](files/tap-controls-are-dropped-without-a-word.md)
- [A tap with an impedance table on three windings registered models](files/tap-on-three-windings-with-a-table-registers-a-model.md)
- [A tee point inside one country is given to another country's center](files/tee-point-goes-to-another-countrys-center.md)
- [A thousands comma passes for a remark](files/thousands-comma-passes-for-a-remark.md)
- [A thousands comma spells its own remark](files/thousands-comma-spells-its-own-remark.md)
- [Thousands comma splits a model's number](files/thousands-comma-splits-a-models-number.md)
- [1,104.00 MW was read as 1 MW](files/thousands-separator-read-as-comment.md)
- [Three closed lines at an X-node were refused](files/three-lines-at-an-x-node-are-refused.md)
- [A tie of a whole network cannot be listed by the file's name](files/tie-cannot-be-listed-by-the-files-identifier.md)
- [In a node-breaker file, a tie that is disconnected at the boundary point carries power](files/tie-open-at-its-boundary-end-carries-power.md)
- [A tie that opened at its from end got every export refused](files/tie-open-at-its-from-end-stops-the-feed.md)
- [A tie that is open at the boundary point gives its charging to the wrong country](files/tie-open-at-the-boundary-charges-the-wrong-side.md)
- [A tie to an isolated bus kept half its charging](files/tie-to-an-isolated-bus-keeps-half-its-charging.md)
- [A tie with a padded circuit was no tie](files/tie-with-a-padded-circuit-is-no-tie.md)
- [With `--area`, a line that the neighbours write from opposite ends is no tie](files/tie-written-from-its-other-end-is-no-tie.md)
- [A step of a tie's second ratio registers a model](files/ties-second-ratio-registers-a-model.md)
- [A transformer that ends at a boundary point loses its phase shift and its ratio](files/transformer-at-a-boundary-loses-its-taps.md)
- [Two transformers with one identifier were refused](files/transformers-with-one-identifier-are-refused.md)
- [A turned transformer lost its tap changer](files/turned-transformer-loses-its-tap-changer.md)
- [One of two transformers is dropped if they are written from opposite ends](files/turned-twin-transformer-is-dropped.md)
- [Opening a twin tie registers a model](files/twin-tie-registers-a-model.md)
- [Of two SSHs in one export, one gives the time and the other the readings](files/two-sshs-of-one-owner-are-mixed.md)
- [UCTE's names are not kept as labels](files/ucte-names-are-not-kept-as-labels.md)
- [A UCTE unit with equal reactive limits has none](files/ucte-reactive-limits-are-widened.md)
- [A UCTE line to an X-node has all its charging at one end](files/ucte-tie-has-all-its-charging-at-one-end.md)
- [A UCTE X-node with a second line loses its power, and is no tie](files/ucte-x-node-with-two-lines-loses-its-power.md)
- [A unit that regulates a busbar stops when one particular line there is switched off](files/unit-stops-regulating-when-a-line-is-switched-off.md)
- [Units without a reactive range lost their setpoints](files/units-without-a-reactive-range.md)
- [Two DC lines of one name are taken for one](files/unrelated-dc-lines-are-paired.md)
- [Files in UTF-16 were refused](files/utf-16-is-refused.md)
- [`verify` fails a small network with a loop of rated switches](files/verify-fails-a-small-loop-of-switches.md)
- [A watched pocket kept the first file's voltage](files/watched-pocket-keeps-its-first-voltage.md)
- [A pocket was dark in a whole import](files/whole-import-leaves-a-pocket-dark.md)
- [Other gaps in an SV still invent the flow to a non-member](files/wider-gap-in-an-sv-invents-a-flow.md)
- [A line of almost no impedance got every solved export refused](files/zero-impedance-line-gets-every-export-refused.md)

## Hard outages

- [A nose hides in a dip between two limits](hard-outages/a-nose-hides-in-a-dip.md)
- [A spared area's plant touched its limit](hard-outages/a-spared-plant-touches-its-limit.md)
- [A turn on another piece of the curve](hard-outages/a-turn-on-another-piece-of-the-curve.md)
- [A margin was that of a turn on the way back](hard-outages/a-turn-on-the-way-back.md)
- [The borders choose between a collapse and a solution](hard-outages/borders-choose-between-collapse-and-a-solution.md)
- [The borders leave a collapse undetermined](hard-outages/borders-leave-a-collapse-undetermined.md)
- [The borders left a public outage undetermined](hard-outages/borders-leave-a-public-outage-undetermined.md)
- [The borders leave an outage among remote condensers undetermined](hard-outages/borders-leave-remote-condensers-undetermined.md): Still open.
- [The borders turn every shortfall undetermined](hard-outages/borders-turn-shortfalls-undetermined.md)
- [A collapse at the very end hides a state](hard-outages/collapse-at-the-very-end-hides-a-state.md)
- [A collapse is called a shortfall](hard-outages/collapse-is-called-a-shortfall.md)
- [A collapse that no center names](hard-outages/collapse-that-no-center-names.md)
- [A verdict depended on the other outages in the list](hard-outages/collapse-though-a-solution-lies-beyond.md)
- [A flat start was never tried beyond a turn](hard-outages/collapse-though-an-ordinary-state-exists.md)
- [The end of the headroom was called a collapse](hard-outages/collapse-where-the-headroom-ends.md)
- [Nothing bounded the work of a snapshot's hard outages](hard-outages/collapses-flood-the-links-of-a-small-network.md)
- [A link passed a small turn](hard-outages/connected-past-a-small-turn.md)
- [A connected state is not the curve's end](hard-outages/connected-state-is-not-the-curves-end.md)
- [A slight outage was connected past its last plant's limit](hard-outages/connected-within-a-limits-tolerance.md)
- [Most collapses of a large network were searched for a root beyond](hard-outages/every-collapse-seeks-a-root-beyond.md)
- [Three mistakes in what a faint fall of voltage shows](hard-outages/faint-falls-of-voltage.md)
- [A nose is probed before it counts](hard-outages/false-collapse-depends-on-earlier-snapshots.md)
- [False collapses on resistive feeders](hard-outages/false-collapse-on-a-resistive-feeder.md)
- [The fast path takes another legal state](hard-outages/fast-path-takes-another-legal-state.md)
- [More faults among random feeders](hard-outages/faults-left-among-random-feeders.md)
- [A feeder lay just past the tolerance](hard-outages/feeder-lies-just-past-the-tolerance.md)
- [A killed replica changes a verdict](hard-outages/killed-replica-changes-a-verdict.md)
- [A large island misses a state beyond a nose](hard-outages/large-island-misses-a-state-beyond-a-nose.md)
- [The loss of the last regulating unit, in long steps](hard-outages/last-regulating-unit-lost-in-large-areas.md)
- [Losing the last regulating unit still left outages unsolved](hard-outages/last-regulating-unit-lost-still-unsolved.md)
- [The loss of the last unit that holds a voltage](hard-outages/last-regulating-unit-lost.md)
- [At light load, an outage that raises the voltages was called a collapse](hard-outages/light-load-outage-called-a-collapse.md)
- [Two links passed turns that were not narrow](hard-outages/link-passes-a-narrow-turn.md)
- [A link rested on a small plant](hard-outages/link-rests-on-a-small-plant.md)
- [Lockstep at doubtful noses fills the cycle](hard-outages/lockstep-at-noses-fills-the-cycle.md)
- [Lost tie hides two noses](hard-outages/lost-tie-hides-two-noses.md)
- [A lower root was published after a unit tripped](hard-outages/lower-branch-published-after-a-unit-trips.md)
- [A staircase of turns left solvable outages undetermined](hard-outages/many-plants-leave-outages-undetermined.md)
- [A margin of 0 for 0.41](hard-outages/margin-depends-on-the-last-snapshot.md)
- [A large network's long steps can pass over a turn](hard-outages/margin-of-a-large-network-passes-a-turn.md)
- [The margin of a lost source is too small](hard-outages/margin-of-a-lost-source-is-too-small.md)
- [An update of a Jacobian gave the determinant the wrong sign](hard-outages/margin-out-without-a-series-capacitor.md)
- [A feeder of little power got a margin past its nose](hard-outages/margin-too-high-on-a-low-power-feeder.md)
- [A margin was cut to fit a last state far before the nose](hard-outages/margin-too-low-in-long-steps.md)
- [Long steps passed the first nose in networks of plain lines](hard-outages/margin-wrong-without-series-capacitors.md)
- [A moved setpoint hid a turn](hard-outages/moved-setpoint-hides-a-turn.md)
- [A named model differs from the audit](hard-outages/named-model-differs-from-the-audit.md)
- [A false collapse where the search of limit states ended too soon](hard-outages/nose-at-a-flat-curve-is-a-switchback.md)
- [A margin named the share at which a voltage reached 0.05 pu](hard-outages/nose-at-a-voltage-too-low-to-follow.md)
- [The nose of another piece gives the margin](hard-outages/nose-of-another-piece-gives-the-margin.md)
- [The first long step crossed to another branch, and that passed for a nose](hard-outages/nose-rests-on-the-first-long-step.md)
- [One outage among small units made a snapshot late](hard-outages/one-outage-among-small-units-makes-a-snapshot-late.md)
- [The oracle disputed a feeder's high root](hard-outages/oracle-disputes-a-feeders-high-root.md)
- [The other outages, and timing, change a verdict](hard-outages/other-outages-change-a-verdict.md)
- [The outage of two feeders was connected on the lower branch](hard-outages/outage-of-two-feeders-is-connected-on-the-lower-branch.md)
- [Padded cases left solvable outages undetermined](hard-outages/padded-cases-leave-solvable-outages-undetermined.md)
- [A neighbour's bus was rough beside its nose](hard-outages/rough-beside-a-neighbours-nose.md)
- [Rough states break the curve](hard-outages/rough-states-break-the-curve.md)
- [Rounding feigned a collapse on a steep curve](hard-outages/rounding-feigns-a-collapse-on-a-steep-curve.md)
- [Two wrong verdicts on curves that are all but vertical](hard-outages/rounding-on-a-vertical-curve.md)
- [The same readings left other outages undetermined](hard-outages/same-readings-leave-other-outages-undetermined.md)
- [A scattered owner gets a false collapse](hard-outages/scattered-owner-gets-a-false-collapse.md)
- [Short links crept past a turn](hard-outages/short-links-creep-past-a-turn.md)
- [Wide groups lose collapses, and double the memory](hard-outages/side-searches-spend-the-snapshots-budget.md)
- [A small owner runs out of exchanges in a large island](hard-outages/small-owner-runs-out-of-exchanges.md)
- [A solvable outage was left undetermined among others](hard-outages/solvable-outage-left-undetermined.md)
- [A solvable outage left undetermined by the cut](hard-outages/solvable-outage-undetermined-by-the-cut.md)
- [In a large area, limits that switched together passed for a nose](hard-outages/switchback-in-a-large-area-is-a-collapse.md): In a large network, a switchback can still pass for a nose
- [Three narrow turns in a row were a collapse](hard-outages/three-narrow-turns-in-a-row.md)
- [Easy outages are undetermined beside a feeder of a few kilowatts](hard-outages/tiny-feeder-leaves-easy-outages-undetermined.md)
- [Two floors of impedance](hard-outages/two-floors-of-impedance.md)
- [Two noses change no sign](hard-outages/two-noses-change-no-sign.md)
- [An unbroken curve was not connected](hard-outages/unbroken-curve-is-not-connected.md)
- [A doubtful margin stood though lockstep had not reached it](hard-outages/undecided-lockstep-leaves-a-wrong-margin.md)
- [Two verdicts that the oracle disputed](hard-outages/verdicts-that-the-oracle-disputes.md)
- [Wrong verdicts on random networks](hard-outages/wrong-verdicts-on-random-networks.md)

## Ledger

- [A replica that lost its database at an amendment took itself for replaced](ledger/amendment-beside-damage-ends-the-replica.md)
- [An amendment renewed an offer that was withheld](ledger/amendment-forgets-a-withheld-upgrade.md)
- [An amendment made half of a center new](ledger/amendment-makes-half-of-a-center-new.md)
- [An amendment stopped a center whose dead replica had excused both siblings](ledger/amendment-stops-a-center-whose-survivors-were-both-excused.md)
- [An amendment stopped a center whose dead replica had excused a sibling](ledger/amendment-stops-a-center-with-one-dead-replica.md)
- [An amendment stopped a federation in which most centers lacked a replica](ledger/amendment-with-a-dead-replica-in-most-centers.md)
- [An approval said "drops" for an amendment that brought an authority back](ledger/approval-says-drop-while-it-adds.md)
- [A restart of the backup replica stopped a center that was cut off](ledger/backup-restart-stops-a-cut-off-center.md)
- [An amendment made a confirmed submission invalid](ledger/confirmed-submission-refused-after-amendment.md)
- [A power cut at the activation ended the next start](ledger/crash-at-the-activation-ends-the-next-start.md)
- [A replaced machine that systemd starts again ousts its successor](ledger/crashed-old-machine-ousts-its-successor.md)
- [A replaced machine that was emptied ousted its successor](ledger/emptied-old-machine-ousts-its-successor.md)
- [A tenure that a start could not learn was never ended](ledger/forgotten-tenure-makes-a-move-again.md)
- [Founders could differ in addresses without a word](ledger/founders-may-differ-in-addresses.md)
- [Founders with other addresses were not refused](ledger/founders-with-other-addresses-are-not-refused.md)
- [Founders with different charters looked healthy](ledger/founders-with-other-settings-look-healthy.md)
- [Replicas that could not store an amendment got every snapshot refused](ledger/full-minority-stalls-all-after-an-amendment.md)
- [A replaced machine with a full disk never exits](ledger/full-old-machine-never-exits.md)
- [A growth stopped a center until its history was copied](ledger/growth-stops-a-center-until-its-history-is-copied.md)
- [A growth waited for one dead replica](ledger/growth-waits-for-one-dead-replica.md)
- [A held approval waited for a replica that could not start](ledger/held-approval-waits-for-a-replica-that-cannot-start.md)
- [The last founder's start shuts out a replica that is rolling back](ledger/last-founder-shuts-out-a-rollback.md)
- [Leads on starts and health that were ruled out](ledger/leads-on-starts-and-health.md)
- [A center that had left went on serving](ledger/leaver-goes-on-serving.md)
- [A center that was down when it left went on serving](ledger/leaver-that-was-down-goes-on-serving.md)
- [Fetches of the ledger flooded a slow link](ledger/ledger-fetches-flood-a-slow-link.md)
- [Commands on a replica's machine went to old addresses](ledger/machines-never-learn-of-a-moved-replica.md)
- [Moving one of two replicas stops a federation of two centers](ledger/moving-one-of-two-replicas-stops-a-pair.md): The documented steps took the ledger's quorum away before the amendment is approved.
- [A new disk behind a symbolic link counted as a move](ledger/new-disk-behind-a-link-counts-as-a-move.md)
- [A new federation starts as the old release](ledger/new-federation-starts-as-the-old-release.md)
- [A folder from before a center grew made `latest` go back](ledger/old-charter-file-makes-latest-go-back.md)
- [An old machine escaped a takeover that followed a restore](ledger/old-machine-escapes-a-takeover-after-a-restore.md)
- [A version was activated while a replica was down for its rollback](ledger/paused-hub-activates-an-upgrade-during-a-rollback.md)
- [An amendment put senseless limits of a pending snapshot in use](ledger/pending-snapshot-solved-with-swapped-limits.md)
- [A repeat was refused under new settings](ledger/repeat-refused-under-new-settings.md)
- [A replaced machine came back, and voted beside its replacement](ledger/replaced-machine-returns.md)
- [A machine that was replaced while cut off gives an old `latest`](ledger/replaced-machine-serves-an-old-latest.md)
- [A solution that was sealed again was dropped as a duplicate](ledger/resealed-solution-dropped-as-duplicate.md)
- [A seat from before a restore ousted the successor](ledger/seat-from-before-a-restore-ousts-the-successor.md)
- [A seat in the same slot of another history ousts a successor](ledger/seat-in-the-same-slot-ousts-the-successor.md): Fixed. An equal slot passed for the holder's own disk. A claim now names the boot that took the seat as well.
- [A start waits for dead machines](ledger/start-waits-for-dead-machines.md)
- [The status of an upgrade omitted a frozen replica](ledger/status-omits-a-frozen-replica.md)
- [A stray disk wrote a foreign charter over federation.toml](ledger/stray-disk-overwrites-the-charter.md)
- [A takeover forgot that a second backup replica had lagged](ledger/takeover-forgets-that-a-backup-replica-lagged.md)
- [A primary site that had slept still held its lease](ledger/two-sites-need-running-clocks.md)
- [A charter that met a full disk was never saved again](ledger/unsaved-charter-is-never-retried.md)
- [A waiting newcomer stopped its center](ledger/waiting-newcomer-stops-its-center.md)
- [A replaced machine that restarted itself ousted its successor](ledger/wiped-old-machine-ousts-its-successor.md)
- [A machine that hung through an amendment ousted its successor](ledger/woken-old-machine-ousts-its-successor.md)

## Network

- [An amendment ended replicas whose name server was silent](network/amendment-ends-replicas-whose-name-server-is-silent.md)
- [A busy replica fell behind its sockets](network/busy-replica-falls-behind-its-sockets.md): A busy replica read too few frames, and its center seemed to have no majority
- [A center that had lost its hubs never returned](network/center-that-misses-a-new-hub-never-returns.md)
- [A connection stuck when its route became near](network/connection-stuck-when-the-route-becomes-near.md)
- [A cut to some peers collapsed the pace to all others](network/cut-collapses-the-pace.md)
- [Packets that the machine's own queue dropped stayed in flight for ever](network/dropped-packets-stay-in-flight.md)
- [HTTP stayed at the old address](network/http-stays-at-the-old-address.md)
- [The hubs' clocks passed for the federation's](network/hubs-clocks-pass-for-the-federations.md)
- [A leftover connection kept the hubs out](network/leftover-connection-keeps-the-hubs-out.md)
- [One malformed message stopped every replica that got it](network/malformed-message-stops-replicas.md)
- [One cut link stalled every exchange](network/one-cut-link-stalls-every-exchange.md)
- [A paused hub kept dead replicas in reach](network/paused-hub-keeps-a-dead-center-in-reach.md)
- [The peers' port opened at every address](network/peer-port-opens-at-every-address.md)
- [A slow hub kept all the traffic](network/slow-hub-keeps-all-traffic.md)
- [A link with 100 ms of delay passed for overload](network/slow-link-passes-for-overload.md)
- [A slow replica took work again before it was known to be slow](network/slow-replica-returns-before-it-is-known.md)
- [Replicas that had been slowed together forgave each other late](network/slowed-replicas-forgive-each-other-late.md)
- [A small federation waited too long for its hubs](network/small-federation-waits-for-its-hubs.md)
- [Sound peers were called malformed](network/sound-peers-called-malformed.md)
- [A live peer that stalled for 5 s was dropped](network/stalled-peer-is-dropped.md)
- [The stated size of a rounded list took all memory](network/stated-size-of-a-list-takes-all-memory.md)

## Results

- [Export shows a regulating unit at its limit](results/export-shows-a-regulating-unit-at-its-limit.md)
- [Gave way names a bus that does not exist](results/gave-way-names-a-bus-that-does-not-exist.md)
- [Higher of two equal limits hides an overload](results/higher-of-two-equal-limits-hides-an-overload.md)
- [A huge reference angle made outages unreadable](results/huge-angle-makes-outages-unreadable.md)
- [Idle equipment, negative load, and powers that are not known](results/idle-equipment-and-negative-load.md): Dead equipment raised an alarm, and a lost infeed was lost load
- [A collapse's last state was 404 in another island](results/last-state-404-in-another-island.md)
- [A last state showed reserve that a plant lacked](results/last-state-misreports-reactive-output.md)
- [A collapse's last state was out of balance at the ties](results/last-state-out-of-balance-at-the-ties.md)
- [A last state had no share at its dark owner](results/last-state-share-null-at-a-dark-owner.md)
- [Listing a breaker joins buses across a dead node](results/listing-a-breaker-joins-buses-across-a-dead-node.md)
- [Listing a breaker loosens a voltage limit](results/listing-a-breaker-loosens-a-voltage-limit.md)
- [A collapse listed part of its dark load](results/losses-listed-under-a-collapse.md)
- [Lost export counts as a dark bus](results/lost-export-counts-as-a-dark-bus.md)
- [Embedded generation cancels lost load](results/lost-load-cancelled-by-embedded-generation.md)
- [A solution read differently once a center joined](results/old-solution-changes-when-a-center-joins.md)
- [A solved outage of a weak area with no tie cannot be read](results/outage-of-a-weak-area-cannot-be-read.md)
- [Outages could not be read beside a dummy branch](results/outage-unreadable-beside-a-dummy-branch.md)
- [An outage's view lost the buses that gave way](results/outage-view-loses-gave-way.md)
- [Scheme that splits a bus hides a violation](results/scheme-that-splits-a-bus-hides-a-violation.md)
- [Settled states could not be read back](results/settled-states-unreadable.md)
- [Short limit alone is never judged](results/short-limit-alone-is-never-judged.md)
- [Solutions were not in full precision](results/solutions-lost-digits.md)
- [Upgrade hides a published violation](results/upgrade-hides-a-published-violation.md)
- [After an upgrade, an outage read back on a twin root](results/upgrade-reads-an-old-outage-on-a-twin-root.md)
- [`verify` faulted a scheme that passed over a dark load](results/verify-fails-a-scheme-that-skips-a-dark-load.md)
- [A read moved a weak feeder off its exact state](results/weak-feeder-state-is-inexact.md)
- [Losses left out what is lost at units](results/what-is-lost-at-units.md)

## Runtime

- [An absent sibling seconds a fast clock](runtime/absent-sibling-seconds-a-fast-clock.md)
- [The activation emptied a center that had staged new folders](runtime/activation-empties-a-center-with-a-staged-folder.md)
- [A replica that was told to stop restarted itself](runtime/damage-undoes-a-stop.md)
- [The hand-over failed before Linux 5.11](runtime/hand-over-fails-on-an-older-kernel.md)
- [An ignored SIGCHLD hid a failed trial](runtime/ignored-sigchld-hides-a-failed-trial.md)
- [A new release's setting stopped an upgraded replica](runtime/new-setting-stops-an-upgraded-replica.md)
- [One outage took gigabytes among many centers](runtime/one-outage-takes-gigabytes-among-many-centers.md)
- [One slow clock refused a snapshot](runtime/one-slow-clock-refuses-a-snapshot.md)
- [SIGHUP ended a replica without a word](runtime/sighup-ends-a-replica-without-a-word.md)
- [A SIGTERM was lost at an amendment](runtime/sigterm-lost-at-an-amendment.md)
- [A standby died at the takeover if its program had been replaced](runtime/standby-dies-after-its-program-is-replaced.md)
- [The trial passed a start that then failed](runtime/trial-passes-a-start-that-fails.md)

## Security

- [The activation ended the outgoing tokens](security/activation-ends-the-outgoing-tokens.md)
- [An amendment locked out named admins](security/amendment-locks-out-named-admins.md)
- [An amendment switched all of a center's tokens at once](security/amendment-switches-all-tokens-at-once.md)
- [An approval was confirmed before the approving center had saved it](security/approval-confirmed-before-it-is-saved.md)
- [Browsers trust a retired key](security/browsers-trust-a-retired-key.md)
- [A crash left a change out of the audit log](security/crash-leaves-a-change-out-of-the-audit-log.md)
- [A cut-off replica took a withdrawn token](security/cut-off-replica-takes-a-withdrawn-token.md)
- [A replica with a damaged center key was healthy](security/damaged-center-key-goes-unnoticed.md)
- [A center that missed the new authorities of all others could not rejoin by itself](security/down-center-locked-out-by-new-authorities.md)
- [A replica that missed a change of authority could never return](security/down-replica-locked-out-by-new-authority.md)
- [Replicas that had not caught up denied a token](security/emptied-replica-denies-a-confirmed-token.md)
- [An emptied replica helped a sibling to deny a confirmed token](security/emptied-sibling-helps-to-deny-a-token.md)
- [An empty `only` passed for a withdrawn token](security/empty-only-passes-for-a-withdrawn-token.md)
- [Writes that were refused at the door were not logged](security/forbidden-calls-are-missing-from-the-audit-log.md)
- [On full disks a call changed the newest model, with no audit entry](security/full-disks-change-the-newest-model-unlogged.md)
- [Full disks confirmed no withdrawal](security/full-disks-confirm-no-withdrawal.md)
- [Backups from before a change of authority did not bring the federation back](security/going-back-past-a-new-authority.md)
- [A grown center answered the studies that it had refused](security/grown-center-answers-studies-it-refused.md)
- [A head that came in pieces had no limit](security/head-in-pieces-has-no-limit.md)
- [Readings for a refused snapshot lifted the bound on the slack](security/late-submission-lifts-the-slack-bound.md)
- [A late withdrawal ended the name's new token](security/late-withdrawal-ends-the-new-token.md)
- [The list of named tokens could be open to all](security/list-of-named-tokens-may-be-open-to-all.md)
- [A minor island told the neighbours' headroom](security/minor-island-tells-the-neighbours-headroom.md)
- [A named token waited twice for its 503](security/named-token-waits-twice-for-its-503.md)
- [A neighbour answered a study beyond the bound](security/neighbour-answers-a-study-beyond-the-bound.md)
- [New replicas' certificates were never extended](security/new-replicas-certificates-are-never-extended.md)
- [A confirmed token got 401 at a healthy replica](security/new-token-is-401-at-a-healthy-replica.md)
- [A new token could be denied for a moment](security/new-token-is-denied-for-a-moment.md)
- [No certificate can be issued while a new authority awaits adoption](security/no-certificate-during-a-change-of-authority.md)
- [An image from before a growth took a withdrawn token](security/old-image-of-a-grown-center-takes-a-withdrawn-token.md)
- [The site that was shut out took a withdrawn token](security/old-site-takes-a-withdrawn-token.md)
- [Old tokens worked until a restart](security/old-tokens-work-until-a-restart.md)
- [A conductance on an open tie lifted the bound on the slack](security/open-tie-lifts-the-slack-bound.md)
- [An outage after switching had no bound](security/outage-after-switching-has-no-bound.md)
- [The outages of a neighbour's units give their output and PMAX](security/outages-list-a-neighbours-units.md)
- [A padded call hid from the audit log](security/padded-call-hides-from-the-audit-log.md)
- [A neighbour can read off a private limit on a tie](security/private-tie-limit-is-read-off.md)
- [`recover` did not name withdrawals](security/recover-brings-a-withdrawn-token-back-unannounced.md)
- [A renewal shuts out a replica that is still running](security/renewal-shuts-out-a-running-replica.md)
- [Restored keys brought a withdrawn token back](security/restored-keys-bring-a-withdrawn-token-back.md)
- [A restored note blocks the list of tokens](security/restored-note-blocks-the-token-list.md)
- [The commands sent the new token to a retired key](security/retired-key-gets-the-new-token.md)
- [A replica that had missed a retirement let the old key in](security/retired-key-let-in-by-a-returning-replica.md)
- [A returning replica took a retired key until it heard better](security/retired-key-taken-until-the-news-arrives.md)
- [A retirement that never reaches a replica](security/retirement-never-reaches-a-replica.md)
- [A replica that missed every change of authority takes no sibling](security/returning-replica-never-vouched-for.md)
- [Row of a series capacitor crosses](security/row-of-a-series-capacitor-crosses.md)
- [The slack's range gave away a unit](security/slack-range-gives-away-a-unit.md)
- [status hid a sibling's warnings](security/status-hides-misplaced-keys.md)
- [Some fields that only steer a solve still cross](security/steering-fields-cross-in-every-snapshot.md)
- [Studies listed a neighbour's units](security/studies-list-a-neighbours-units.md)
- [A survey gives away an exact PMAX](security/survey-gives-away-an-exact-pmax.md)
- [A takeover lost a confirmed token, and said that nothing was lost](security/takeover-loses-a-token-unannounced.md)
- [Tap position of a tie crosses](security/tap-position-of-a-tie-crosses.md)
- [A token that was given for its name landed in the log](security/token-given-for-its-name-lands-in-the-audit-log.md)
- [Dropped tokens went on working behind a symbolic link](security/tokens-behind-a-link-are-not-followed.md)
- [Two tokens got one name](security/two-tokens-get-one-name.md)
- [A withdrawal at a starting replica could vanish from the audit log](security/withdrawal-at-a-start-is-not-logged.md)
- [A withdrawn token finished an open call](security/withdrawn-token-finishes-an-open-call.md)
- [Withdrawn tokens used up the list](security/withdrawn-tokens-use-up-the-list-for-ever.md)
- [A token locked out its own withdrawal](security/writer-locks-out-its-own-withdrawal.md)

## Snapshots

- [A done study turns failed](snapshots/a-done-study-turns-failed.md)
- [Work for refused snapshots locked out submissions](snapshots/abandoned-work-locks-out-submissions.md)
- [A backlog of refusals came late](snapshots/backlog-of-refusals-is-late.md)
- [Batches waited behind hard outages](snapshots/batches-that-waited-behind-hard-outages.md): Large snapshots were late, though their hard outages were cut short
- [A boundary joined 400 kV to 220 kV](snapshots/boundary-joins-400-kv-to-220-kv.md)
- [The fixes made `continent-250k` miss its deadline](snapshots/continent-is-late-after-the-fixes.md)
- [A cut-off center showed an overdue snapshot as pending](snapshots/cut-off-center-stays-pending.md)
- [An early feed holds back a complete snapshot](snapshots/early-feed-holds-back-a-complete-snapshot.md)
- [Every replica a latecomer](snapshots/every-replica-a-latecomer.md): Why did a whole member's restart make a snapshot take ten times as long?
- [The first center to return blamed the survivor](snapshots/first-to-return-blames-the-survivor.md)
- [A center that froze while the hubs failed went unnamed](snapshots/frozen-center-hides-behind-failing-hubs.md)
- [A minority that returns gets healthy centers blamed](snapshots/healed-minority-gets-healthy-centers-blamed.md)
- [Readings that are only somewhat too heavy are refused as `late`](snapshots/heavy-readings-end-as-late.md)
- [Readings with no solution were refused as `late`](snapshots/impossible-readings-end-as-late.md)
- [An incomplete snapshot was pending again after a restart](snapshots/incomplete-is-pending-again-after-a-restart.md)
- [A refusal after a blackout blamed the submissions, and named nobody](snapshots/late-refusal-forgets-its-stage.md)
- [Three leads on rounds and links that were ruled out](snapshots/leads-on-rounds-and-links.md)
- [The ledger recorded another reason than a center had told](snapshots/ledger-records-another-reason-than-was-told.md)
- [A lone refusal after a power cut names all](snapshots/lone-refusal-after-a-power-cut-names-all.md)
- [A lone refusal was late behind paused hubs](snapshots/lone-refusal-is-late-behind-paused-hubs.md)
- [A snapshot that was refused alone is pending again](snapshots/lone-refusal-is-pending-again.md)
- [A refusal turned from unreachable to late](snapshots/lone-refusal-turns-late.md)
- [The lone survivor was blamed](snapshots/lone-survivor-is-blamed.md)
- [One outage's search could cost the whole snapshot](snapshots/long-searches-make-far-snapshots-late.md)
- [Lost combiners get a snapshot refused](snapshots/lost-combiners-get-a-snapshot-refused.md): Partly cured.
- [Failing hubs got every center blamed](snapshots/lost-hubs-get-every-center-blamed.md)
- [A low ID stayed pending past its deadline](snapshots/low-id-stays-pending-past-the-deadline.md)
- [A new disk that was restarted while it waited extended a deadline](snapshots/new-disk-restarted-twice-extends-the-deadline.md)
- [No advisory study came when snapshots came quickly](snapshots/no-advisory-when-snapshots-come-quickly.md)
- [With no replica fit to combine, one was read from past the end of the list](snapshots/no-replica-fit-to-combine.md)
- [One center's stray IDs got the live snapshot refused](snapshots/one-centers-stray-ids-get-live-snapshots-refused.md)
- [One cut link between two other centers failed every study](snapshots/one-cut-link-fails-every-study.md)
- [One replica with a fast clock refused a snapshot for its center](snapshots/one-overdue-replica-refuses-for-its-center.md)
- [An overload of many members published next to nothing](snapshots/overload-of-many-members-publishes-nothing.md)
- [Partly linked minorities get a center blamed](snapshots/partly-linked-minorities-blame-a-center.md)
- [A new disk took a paused replica's late deadline](snapshots/paused-replica-and-a-new-disk-extend-the-deadline.md)
- [A paused replica gave a snapshot a new deadline](snapshots/paused-replica-extends-the-deadline.md)
- [A cut-off center called an overtaken snapshot unreachable](snapshots/refusal-changes-its-reason.md)
- [A refusal forgets a center that was paused](snapshots/refusal-forgets-a-center-that-was-paused.md)
- [A refusal forgot the first center to return](snapshots/refusal-forgets-the-first-to-return.md)
- [A refusal that one replica had shown was pending at its siblings](snapshots/refusal-is-pending-at-a-sibling.md)
- [A center whose replicas had lost each other was not named](snapshots/refusal-leaves-out-a-center-without-a-majority.md)
- [A center that was cut off got the healthy ones named](snapshots/refusal-names-healthy-centers.md)
- [A refusal named nobody after restarts](snapshots/refusal-names-nobody-after-restarts.md)
- [Refusals stalled in an overloaded crowd](snapshots/refusals-stall-in-a-crowd.md)
- [Old refusals starved new snapshots](snapshots/refusals-starve-new-snapshots.md)
- [A study had more than one end](snapshots/restart-gives-a-study-two-results.md)
- [A restarted center is blamed by centers that wake](snapshots/restarted-center-blamed-by-woken-ones.md)
- [A restarted replica rejoined a solve late](snapshots/restarted-replica-rejoins-late.md)
- [A restart in each of 100 centers got a snapshot refused](snapshots/restarts-among-100-members-refuse-a-snapshot.md)
- [A second submission after a restore held up later snapshots](snapshots/resubmission-after-a-restore-holds-up-later-snapshots.md)
- [A center that had been away never showed a refusal](snapshots/returning-center-never-shows-a-refusal.md)
- [A boundary's reused number joined two lines](snapshots/reused-boundary-number-joins-two-different-lines.md)
- [A rush can end late, or name a running center](snapshots/rushes-that-further-seeds-showed.md)
- [A seal's request overtook a manifest](snapshots/seal-request-overtakes-a-manifest.md)
- [A senseless file was taken after the refusal](snapshots/senseless-file-is-taken-after-the-refusal.md)
- [A short stall made a refusal forget the dead center](snapshots/short-stall-makes-a-refusal-forget-the-dead-center.md)
- [Skipped IDs hold back a complete snapshot](snapshots/skipped-ids-hold-back-a-complete-snapshot.md)
- [A starved replica kept its work](snapshots/slow-replica-keeps-its-work.md)
- [A stand-in finds no base case](snapshots/stand-in-finds-no-base-case.md)
- [Starved replicas refuse snapshots and blame running centers](snapshots/starved-replicas-refuse-and-blame.md)
- [A steady overload published nothing](snapshots/steady-overload-publishes-nothing.md)
- [A restarted replica listed no studies](snapshots/study-list-differs-between-replicas.md)
- [Submissions waited behind a snapshot that was too much work](snapshots/submissions-wait-behind-too-much-work.md)
- [A crowd's survey blamed healthy centers, or was skipped](snapshots/survey-among-100-members-blames-healthy-centers.md)
- [Two members that had each lost another hub lost each other](snapshots/two-members-lose-different-hubs.md)
- [Where to look missed a mistake in a model](snapshots/where-to-look-misses-a-mistake-in-the-model.md)
- [A woken replica passed its late deadline on](snapshots/woken-replica-passes-its-late-deadline-on.md)
- [A wrong clock at the hub erased the others' forecasts](snapshots/wrong-clock-at-the-hub-erases-forecasts.md)

## Storage

- [A blob took the rows' reserve](storage/a-blob-takes-the-reserve.md)
- [A refused mark makes a newcomer](storage/a-refused-mark-makes-a-newcomer.md): A replica whose disk was full for a part of its start voted before it had copied what only one sibling held.
- [An aged database stopped all replicas at an amendment](storage/aged-database-stops-all-at-an-amendment.md)
- [An erased solution lingers in memory](storage/an-erased-solution-lingers-in-memory.md): For up to 10 s after retention had erased a solution, a replica that had just read it still served it, while its siblings said 410.
- [The audit log ate the reserve of a full disk](storage/audit-log-eats-the-reserve-of-a-full-disk.md)
- [A start crawled beside a hanging disk](storage/catch-up-crawls-beside-a-hanging-disk.md)
- [A start went round in circles beside a disk that had just begun to hang](storage/catch-up-loops-beside-a-disk-that-begins-to-hang.md)
- [Catching up never ended on a slow link](storage/catch-up-never-ends-on-a-slow-link.md)
- [A 409 became a 410](storage/conflict-becomes-a-tie.md)
- [A 409 becomes a 410 when its rival is lost](storage/conflict-with-a-lost-rival-becomes-a-tie.md)
- [With a year's models, consoles stopped a center](storage/consoles-stop-a-center-with-a-years-models.md)
- [A damaged header took two gigabytes](storage/damaged-blob-header-takes-two-gigabytes.md)
- [A damaged row stopped a running replica](storage/damaged-row-stops-a-running-replica.md)
- [A dead replica's excuse never ends](storage/dead-replicas-excuse-never-ends.md)
- [A disk that had room again still deferred its history](storage/disk-with-room-still-defers-its-history.md)
- [An emptied replica copied the ledger of a stray](storage/emptied-replica-copies-a-strays-ledger.md)
- [Expired detail was called lost while siblings started](storage/expired-detail-is-called-lost.md)
- [Expired detail takes the room of newer detail](storage/expired-detail-takes-the-room-of-newer-detail.md): Fixed. A newcomer left room for solutions, but not for the detail that its limits still allow.
- [A flipped bit in the log left a mixture of pages](storage/flipped-log-bit-after-a-checkpoint-gives-404.md)
- [A replica whose folder was emptied under it stayed healthy, and empty](storage/folder-emptied-under-a-running-replica.md)
- [Forecasts were taken on a full disk](storage/forecasts-are-taken-on-a-full-disk.md)
- [Forecasts used up the reserve of a full disk](storage/forecasts-use-up-the-reserve-of-a-full-disk.md)
- [Full disk hides a flawed submission](storage/full-disk-hides-a-flawed-submission.md)
- [Full disks took `latest` away](storage/full-disks-take-latest-away.md)
- [Disks that filled a snapshot apart never became healthy again](storage/full-disks-that-differ-never-restart.md)
- [A full replica fetched the same blobs again and again](storage/full-replica-fetches-blobs-again.md)
- [A replica said that it was healthy after it had found its folder emptied](storage/healthy-after-announcing-a-restart.md)
- [A replica whose disk hung was still asked to seal](storage/hung-disk-keeps-the-seal.md)
- [A replica whose disk hung never answered a read](storage/hung-disk-stays-healthy-and-never-answers.md)
- [An idle disk was said to fill today](storage/idle-disk-is-said-to-fill-today.md)
- [The disk ran out of inodes unseen](storage/inodes-run-out-unseen.md)
- [A large database voted before it was checked](storage/large-database-votes-unchecked.md)
- [Leads on storage and tools](storage/leads-on-storage-and-tools.md)
- [Full replicas ignored each other, and their center gave no `latest`](storage/long-full-center-loses-its-latest.md)
- [Disks that stayed full got snapshots refused](storage/long-full-minority-refuses-snapshots.md)
- [A replica that had long been full passed for healthy](storage/long-full-replica-passes-for-healthy.md)
- [A replica ran on another center's data folder](storage/neighbours-disk-is-taken-for-own.md)
- [A new federation adopted the history of one leftover disk](storage/new-federation-adopts-a-leftover-disk.md)
- [No warning of a filling disk](storage/no-warning-of-a-filling-disk.md)
- [A submission that was told "not saved" was published](storage/not-saved-submission-is-published.md)
- [A passed-over disk kept a second submission](storage/passed-over-disk-keeps-a-second-submission.md)
- [A passed-over disk wedged its siblings, and made them abort](storage/passed-over-disk-wedges-and-aborts-siblings.md)
- [A passed-over disk displaced a submission that was published later](storage/passed-over-disk-with-the-same-ledger.md)
- [One failed read at a start erased the store](storage/read-error-at-a-start-erases-the-store.md)
- [A second of read errors set every blob aside](storage/read-error-sets-every-blob-aside.md)
- [A read-only disk passed for healthy](storage/read-only-disk-passes-for-healthy.md)
- [Refusals alone used up the reserve of a full disk](storage/refusals-use-up-the-reserve-of-a-full-disk.md)
- [A model that got 507 kept full replicas from starting](storage/refused-model-keeps-full-replicas-from-starting.md)
- [A relieved writer confirmed by an excuse that had been withdrawn](storage/relieved-writer-confirms-by-a-withdrawn-excuse.md)
- [Retention could not free a full disk](storage/retention-cannot-free-a-full-disk.md)
- [Two retention limits erased solutions that fitted both](storage/retention-erases-solutions-that-fit.md)
- [A file that came back rested on one healthy disk](storage/returned-file-rests-on-one-healthy-disk.md)
- [A reused roster gave a false 410](storage/reused-roster-gives-false-410.md)
- [Two rival submissions both failed](storage/rival-submissions-both-fail.md)
- [Rival submissions got 507 beside one full disk](storage/rivals-blame-one-full-disk.md)
- [A submission that 0.8.0 had confirmed got 409 when it came again](storage/same-submission-conflicts-after-the-activation.md)
- [A replica restarted into the removal of its folder, and exited](storage/self-restart-trips-over-the-running-rm.md)
- [Two wrong limits that never met erased a solution](storage/stale-opinion-erases-solutions.md)
- [A stalled removal left a healthy replica without blobs](storage/stalled-removal-leaves-a-healthy-replica-without-blobs.md)
- [Standbys erased by a limit that had been lifted](storage/standbys-erase-by-an-old-limit.md)
- [A start on a full disk left the reserve unused](storage/start-on-a-full-disk-leaves-the-reserve-unused.md)
- [A stray disk erased its siblings' solutions](storage/stray-disk-poisons-its-siblings.md)
- [Stray high IDs pushed out newer solutions](storage/stray-high-ids-push-out-newer-solutions.md)
- [Stray low IDs stopped all expiry by age](storage/stray-low-ids-stop-all-expiry-by-age.md)
- [Suspected losses in the store](storage/suspected-losses-in-the-store.md)
- [A takeover erased archived solutions](storage/takeover-erases-archived-solutions.md)
- [The standbys filled their disks with history, and no center could publish](storage/takeover-fills-the-standbys-and-stops-all.md)
- [Nothing said that one disk had the only copy after a takeover](storage/takeover-leaves-one-copy.md)
- [A takeover lost the center's model, and named only some solutions](storage/takeover-loses-a-model-unannounced.md)
- [A takeover overlooked that the backup replica's archive was out of reach](storage/takeover-overlooks-an-archive-out-of-reach.md)
- [A takeover's time grows with the history](storage/takeover-time-grows-with-the-history.md)
- [A tie was confirmed by a writer whose store heard of the refusal late](storage/tie-is-confirmed-by-a-writer-that-hears-late.md)
- [A rival that was told "tied" was confirmed afterwards](storage/tied-rival-is-confirmed-afterwards.md)
- [Uneven archives stopped all expiry](storage/uneven-archives-stop-all-expiry.md)
- [Uneven archives stopped retention among five replicas](storage/uneven-archives-stop-retention-among-five.md)
- [An audit entry without room stopped a center's next start](storage/unsaved-audit-entry-stops-a-centers-start.md)
- [`verify` passed a lost blob](storage/verify-passes-a-lost-blob.md)
- [A sound replica restarted itself on an overlay](storage/watch-trips-on-an-overlay.md)

## Studies

- [A study just after a start was refused](studies/a-study-just-after-a-start-was-refused.md)
- [A study was forgotten just after a cut](studies/a-study-was-forgotten-just-after-a-cut.md)
- [An advisory study charged a tie to a dead bus](studies/advisory-charges-a-dead-tie.md)
- [`tieline advisory` showed a what-if as the estimate](studies/advisory-command-shows-a-what-if-as-the-estimate.md)
- [A lost unit covered its own loss](studies/advisory-counts-a-lost-units-headroom.md)
- [An estimate took a load's fall for headroom](studies/advisory-credits-a-sagging-load.md)
- [An estimate credited the absent center with a third one's headroom](studies/advisory-credits-spent-headroom.md)
- [An estimate took headroom for proved that nobody has](studies/advisory-credits-the-wrong-headroom.md)
- [An estimate kept a pocket and darkened the interconnection](studies/advisory-darkens-the-wrong-side.md)
- [A half-open tie between absent centers failed every advisory study](studies/advisory-fails-on-a-tie-between-absent-centers.md)
- [An unlimited absent unit failed the study](studies/advisory-fails-on-an-unlimited-unit.md)
- [A drifting PMAX failed an advisory study](studies/advisory-fails-when-a-pmax-drifts.md)
- [An advisory study finds another base state](studies/advisory-finds-another-base-state.md)
- [An estimate did not recall a settled stage's survey](studies/advisory-forgets-a-settled-survey.md)
- [An advisory study forgot the absent owner's rating](studies/advisory-forgets-the-absent-owners-rating.md)
- [An advisory study froze units that stood at a limit](studies/advisory-freezes-units-that-stood-at-a-limit.md)
- [An estimated base case lacked headroom](studies/advisory-hides-a-base-shortfall.md)
- [An advisory study hid the blackout after a tie's outage](studies/advisory-hides-the-blackout-after-a-tie-outage.md)
- [An advisory study kept a survivor that another center's load had changed](studies/advisory-ignores-a-third-centers-load-in-a-split.md)
- [An estimate called sound outages a collapse](studies/advisory-invents-a-collapse.md)
- [An advisory study invented a shortfall](studies/advisory-invents-a-shortfall.md)
- [An advisory study kept a charged tie dead](studies/advisory-keeps-a-charged-tie-dead.md)
- [An advisory study kept a cured collapse](studies/advisory-keeps-a-cured-collapse.md)
- [An absent center's idle units keep the slack](studies/advisory-keeps-idle-units-sharing.md)
- [An advisory study kept the last survivor](studies/advisory-keeps-the-last-survivor.md)
- [With no outages, a solution could leave no equivalent](studies/advisory-lacks-an-equivalent-without-outages.md)
- [An estimate of a published feeder had another state](studies/advisory-leaves-a-feeders-state.md)
- [An estimate missed collapses, and withheld the violations that it had found](studies/advisory-misses-a-collapse-in-transit.md)
- [An advisory study misses limits that no equivalent tells](studies/advisory-misses-a-hidden-limit.md)
- [An advisory study missed a shortfall](studies/advisory-misses-a-shortfall.md)
- [An advisory study missed the trip of the slack's heir](studies/advisory-misses-the-trip-of-the-slacks-heir.md)
- [An advisory study moved the slack to another unit](studies/advisory-moves-the-slack-to-another-unit.md)
- [An advisory study revived a dead DC line](studies/advisory-revives-a-dead-dc-line.md)
- [An advisory study turned a tie round](studies/advisory-turns-a-tie-round.md)
- [An advisory study waits behind a stuck snapshot](studies/advisory-waits-behind-a-stuck-snapshot.md)
- [A plain local collapse was undetermined](studies/advisory-withholds-a-local-collapse.md)
- [An advisory study withheld the asker's own collapse](studies/advisory-withholds-the-askers-own-collapse.md)
- [An advisory study withheld every loss of the reference unit](studies/advisory-withholds-the-loss-of-the-reference-unit.md)
- [Alarms that were read during an amendment were all new](studies/amendment-makes-standing-alarms-new.md)
- [An estimate forgot what fed a pocket](studies/an-estimate-forgot-what-fed-a-pocket.md)
- [An estimate lit a dark pocket](studies/an-estimate-lit-a-dark-pocket.md)
- [An accepted study vanished](studies/confirmed-study-vanishes.md)
- [A study that corrected a refused snapshot failed as unbalanced](studies/correction-study-fails-as-unbalanced.md)
- [One replica without its outside link raised false alarms](studies/cut-off-replica-raises-false-alarms.md)
- [A forecast that every replica had dropped gave no reason](studies/dropped-forecast-has-no-reason.md)
- [The ends of studies are never removed](studies/ends-of-studies-are-never-removed.md)
- [An estimate dropped the absent owner's worst tie outages](studies/estimate-drops-the-worst-tie-outages.md)
- [An estimate named 20 MW as the worst loss of load, and left out 610 MW](studies/estimate-hides-the-largest-loss-of-load.md)
- [An estimate settled outages without the absent center's schemes](studies/estimate-ignores-the-absent-centers-scheme.md)
- [A replica that had missed solutions estimated with an outdated equivalent](studies/estimate-takes-an-outdated-equivalent.md)
- [Estimates of pockets were off, with nothing changed](studies/estimates-of-pockets-were-off.md)
- [Estimates leaned on what a stand-in cannot know](studies/estimates-that-lean-on-a-stand-in.md)
- [A unit's factor ignored its capability curve](studies/factor-ignores-the-capability-curve.md)
- [Lines were listed as transformers](studies/factors-misname-transformers.md)
- [Among over 16 centers, the first replicas took all estimates with them](studies/first-replicas-take-the-estimates-with-them.md)
- [A forecast changed another load in a new model](studies/forecast-changes-the-wrong-load-in-a-new-model.md)
- [A forecast for an idle node is ignored](studies/forecast-for-an-idle-node-is-ignored.md): If a UCTE node draws 0 MW in the snapshot, a forecast of its load is confirmed and has no effect.
- [A forecast without rows counted as one](studies/forecast-without-rows-counts-as-a-forecast.md)
- [A study with another was judged without that one's changes](studies/joint-study-is-judged-without-its-layers.md)
- [Neighbours' studies pushed out a center's own](studies/neighbours-studies-push-out-a-centers-own.md)
- [New clients sent an unknown field](studies/new-clients-send-an-unknown-field.md)
- [A center that failed just after the activation left the others without estimates](studies/no-estimate-after-the-activation.md)
- [A forecast was read by a later model](studies/old-forecast-takes-a-later-model.md)
- [Sound studies failed beside a neighbour on 0.7.0](studies/old-neighbour-gets-sound-studies-refused.md)
- [An outage that failed beyond the span was not counted](studies/outage-that-fails-beyond-the-span-is-not-counted.md)
- [An estimate stayed pending after its snapshot was published](studies/overtaken-estimate-stays-pending.md)
- [After a batch of studies, an estimate left out every healthy neighbour](studies/own-studies-get-healthy-centers-estimated.md)
- [A minority's partial cuts made studies late](studies/partial-cuts-make-studies-late.md)
- [A plan that set off a scheme was called a cure](studies/plan-sets-off-a-scheme.md)
- [Python's relief left out why the plan stopped](studies/python-relief-hides-the-setback.md)
- [A relief in another model crashed the center's replicas](studies/relief-across-models-crashes-the-center.md)
- [A relief said that no control helps, though a listed one cured](studies/relief-denies-that-a-listed-control-helps.md)
- [A plan left out the limit that stopped it](studies/relief-omits-the-limit-that-stops-it.md)
- [A plan shed a dispatchable load](studies/relief-sheds-a-dispatchable-load.md)
- [A plan never moved the setpoint of a plant at a reactive limit](studies/relief-skips-a-plant-at-its-reactive-limit.md)
- [A forecast's own second try was called overtaken](studies/repeated-forecast-is-called-overtaken.md)
- [After a restart, a lone submission got an estimate without every other center](studies/restart-gives-a-lone-submitter-an-estimate.md)
- [A replica that got its siblings back first raised false alarms](studies/returning-replica-raises-false-alarms.md)
- [One shared study had other results at other centers](studies/shared-study-differs-between-centers.md)
- [A forecast that 0.8.0 had confirmed failed every look-ahead](studies/stored-forecast-fails-studies-after-the-activation.md)
- [A study credited its changes with what an amendment did](studies/study-after-an-amendment-clears-violations.md)
- [A study said that a cut-off neighbour had diverged](studies/study-calls-a-cut-off-neighbour-diverged.md)
- [A study closes a breaker in vain](studies/study-closes-a-breaker-in-vain.md): In CGMES and IIDM, devices behind an open breaker are imported as out of service. A study that closes the breaker leaves them off, and does not say so.
- [A study fired a scheme on the false flows beyond the span](studies/study-fires-a-scheme-on-false-flows.md)
- [A study judged changes by the curve](studies/study-judges-changes-by-the-curve-and-not-the-snapshot.md)
- [A study said that an unassessed outage had a solution](studies/study-says-an-unassessed-outage-had-a-solution.md)
- [A study says `diverged` for a shortfall](studies/study-says-diverged-for-a-shortfall.md): Still open.
- [A study said "none" beside a neighbour's new violations](studies/study-says-none-beside-a-neighbours-violations.md)
- [A study took a file that was cut off](studies/study-takes-a-cut-off-file.md)
- [A study took a file that was cut inside a number](studies/study-takes-a-file-cut-inside-a-number.md)
- [A trend hid an overload that appears once settled](studies/trend-hides-a-settled-overload.md)
- [Two siblings undid each other's end of a study](studies/two-siblings-undo-each-others-end.md): Fixed. A center that was cut off, with one replica away, could leave a study pending for as long as that lasted.
- [A study's end was replaced after a disk had gone back](studies/unwitnessed-end-is-replaced.md)
- [An upgrade turned an empty forecast into failures](studies/upgrade-turns-an-empty-forecast-into-failures.md)
- [An upgraded replica called a done study pending](studies/upgraded-replica-calls-a-done-study-pending.md)
- [A restart in a mixed center lost a study](studies/upgraded-replica-denies-a-done-study.md)

## Testing

- [The changelog lacked two new refusals](testing/changelog-lacks-two-new-refusals.md)
- [The delayed network starved on two cores](testing/delayed-network-starves-on-two-cores.md)
- [Kinks on both sides faulted a right factor](testing/kinks-on-both-sides-fault-a-right-factor.md)
- [A recovery is called before the siblings connect](testing/recovery-is-called-before-the-siblings-connect.md)
- [Two tests drew the same ports](testing/tests-draw-the-same-ports.md)
- [The tests filled the disk](testing/tests-fill-the-disk.md)
- [Tests that failed by chance](testing/tests-that-failed-by-chance.md)
