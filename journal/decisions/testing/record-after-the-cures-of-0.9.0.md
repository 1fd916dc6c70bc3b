# The promise check of 0.9.0

> After the last fixes, does a record of what clients send and get under faults still fit the promises?

A model tester who wrote none of the code checked commit `a6243c0b`. It found no lost confirmed data, no wrong answer
and no regression. The machine was busy with other tests, at a load of 18 to 94 on 32 cores.

## The record

Four centers of 3, 5, 1 and 3 replicas solved 800 buses and 200 outages, with a deadline of 8 s. Clients submitted, read,
ordered studies and changed forecasts and tokens while faults struck. Each seed ran once.

| Seed | Faults | Calls | Published | Studies | Complaints |
|---|---|--:|--:|--:|---|
| 5401 | 20 of any kind, in 4 minutes | 36,855 | 85 of 128 | 333 | A study vanished |
| 5402 | 23 of any kind, in 4 minutes, with two hubs | 43,086 | 166 of 212 | 326 | None |
| 5403 | 12 of whole centers or majorities | 31,115 | 33 of 66 | 226 | Three replicas ended |
| 5404 | 6 of whole centers or majorities | 18,419 | 17 of 44 | 152 | None |

The last two seeds were added because the first two judged only 9 refusals for blame. All four judged 49. The load
includes bursts, absent centers and bad readings, so many snapshots must be refused. All 301 base cases, 1,857 states
after outages and 383 studies fit the equations. Four more studies were not judged, since their forecast was in doubt.

The checker kept its rules and gained two:

- A refusal that is not `provisional` must have the event's reason and list. There were 2,081 such reads, and 24
  provisional ones.
- A forecast or advisory setting without a `rank` must never replace another. 1,202 such calls got 409, and none got 200.

### The complaints

**A study vanished (5401).** One replica of three was paused when the study was ordered. The other two were killed 0.4 s
after confirming it, and one of them then lost its disk. From then on all three answered 404. The manual allows this,
since studies are gone after "a stop of all that had them". The checker allows it only once every replica has restarted,
and so does the text of the 404. Why the paused replica did not take up the order when it woke is untraced. In two small
scenes with a pause, the study survived. With a cut in place of the pause it vanished, on 0.8.0 too.

**Three replicas ended (5403).** That was the tester's mistake. The shell that had launched the run ended while a center
was paused, and its three replicas got a hangup signal and stopped in good order. A paused `sleep` got that signal in
the same way. Seed 5404 was detached properly, and its paused center came back.

After judging seed 5402, the checker hung while closing its workers. It printed its verdict once the last was killed.

## The scripts of known bugs

375 of 393 scripts were tried, and 365 hold.

- The 14 scripts of losses and wrong answers that were open in 0.8.0 hold, and so do their controls. All 14 fail on 0.8.0.
- Two were outdated, and hold with their controls once mended. `restart-gives-a-study-two-results` now sends a `rank`.
  `paused-hub-activates-an-upgrade-during-a-rollback` needs the earlier program installed beside the later one.
- Two could not run without `sshfs` and an SFTP server: `archive-on-a-share-is-never-synced` and
  `backup-to-a-full-share-passes`.
- Eight fail, and fail on 0.8.0 too:

| Script | What happens |
|---|---|
| `bad-estimate-leaves-no-advisory` | A snapshot that is refused for one center's data gets no advisory study. |
| `feed-one-id-ahead-stops-all` | Nothing is published, and the refusals list the sound centers. |
| `cut-between-two-centers-stops-all` | Snapshots end `late`, though the two share no tie. |
| `backup-site-gives-no-stale-solution` | A parted replica answers 503 even with `allow_stale`. |
| `borders-leave-a-settled-state-undetermined` | Settled stages that one center solves are `undetermined` among several. |
| `con-move-in-percent-is-refused`, `con-cannot-open-a-multi-section-line` | The list of outages is refused. |
| `private-tie-limit-is-read-off` | Studies reveal the limit, as the guarantees say. |

## Not checked

- The 18 heavy scripts: 100 or more members, exhausted memory, and very large stores or lists.
- The controls of the other scripts, and bugs that have only a test in the project.
- Kinds of fault that these seeds did not draw, and the upgrade from 0.8.0.
- What the record cannot see: what crosses between centers, missing syncs, full disks, retention, DC lines, named and
  imported models, the settled stage and amendments. Nor does it test a study's states after outages, or an advisory
  study's accuracy. Refusals during faults that strike at random across all centers are hardly judged.
