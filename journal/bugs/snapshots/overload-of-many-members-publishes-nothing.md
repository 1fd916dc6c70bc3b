# An overload of many members published next to nothing

Bug `overload-of-many-members-publishes-nothing`, found by a model tester of the core.

**How it showed.** Forty centers on four cores got 40 snapshots at eight times the pace of solving. None was published,
21 refusals called healthy centers unreachable, and outcomes came up to 90 s late.

**Cause.** Every ID had its own requests, survey and inquirer, and late replies through a busy hub counted as absence.

**First fix.** In part, by [one budget](one-centers-stray-ids-get-live-snapshots-refused.md), [few
surveyors](survey-among-100-members-blames-healthy-centers.md) and [untried
links](lost-hubs-get-every-center-blamed.md). Two runs of the script, at loads of 87 and 168 on 32 cores, called no
center unreachable, and their latest outcome came 5 s after its deadline. But they published one snapshot and none, so
the script still failed. The same rush at a load of 46 published five, the newest among them, with every outcome within 9
s.

**What failed.** `perf` recorded nothing on that machine, so there is no profile. Counters of another such rush showed
94 CPU-seconds, spread almost evenly over the replicas, with only 32,000 probes and 56 ballots.

**The main cause.** A count of the messages by kind showed that 189,000 of a rush's 355,000 were announcements. They came
at 15,000 a second through one hub, and the snapshot in hand, which takes 1.9 s alone, took 12.8 s behind them.

**Fix.** Among over 16 centers, a replica withholds announcements while a snapshot is in hand. Then it releases its
highest, and the highest that every center has reached. The rush now has 74,000 announcements among 194,000 messages. The
script holds at a load of 119: four are published, the newest too, and 36 are superseded.

**What failed on the way.** Releasing whatever another center had announced saved next to nothing (174,000), since real feeds
are 20 IDs apart, and each center has another highest. Taking the first pin after a release solved old snapshots, so
one that was first announced long ago is passed over. With a dead center, refusals named centers that had only withheld,
so among many centers a witness's word that its own center had submitted now counts against a missing announcement.

A replica that lacks its own center's announcement now asks only its siblings, while many are missing and many snapshots are
undecided. Such questions were a fifth of the messages about stray IDs.

**Cost.** In a rush, a solve begins one exchange of announcements after the last has ended, and at worst a tenth of the
deadline. A pending snapshot that is withheld lists centers as missing that have submitted it, and is unknown at those
that have not.

**Tests.** `Rush.PublishesTheNewestAndSupersedesTheRest`, which replaces the open bug's scene and asks more, and
`DeathInARush.NamesNoCenterButTheOneThatDies`. Further seeds showed [two faults that are left](rushes-that-further-seeds-showed.md).
