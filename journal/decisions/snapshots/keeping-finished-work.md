# Keeping finished work through failures

> What must siblings know so that a failover, or many in a row, repeats little?

**Problem.** case39 at 1.22 times its load has 41 collapses, and takes 4 to 7 s as three centers of three. With one replica of every center killed
every 2 s, and healthy again before the next, the snapshot was still not done at its deadline of 60 s. All runs were on six cores of a busy machine, one of each.

| Each change on top of the last | Outcome |
|---|---|
| None | Refused, after 28 rounds of kills |
| Checkpoints of a batch whose fast path has ended | Refused, after 32 |
| A restarted replica is given back its details, the finished batches and the base result | Published after 53 s, with no outage `undetermined` |
| A new attempt keeps the checkpoints, and drops only the outages that rest on a lost answer | Published after 23 s and 12 rounds of kills, likewise |

**Wrong guess.** I took the repeated batches for the cause. The larger one was that a detail lived on two replicas and was never copied again, so the
second restart took it, which showed only at the seal. Each replica now knows who else holds a detail, and sends a restarted sibling those that are on a minority.

**A checkpoint is the whole manifest so far**, at most every 40 ms. Increments would be smaller, but a sibling that had missed the first would send
256 ordinary outages down the general path. With settling, a driver's results count only when it ends, since an instant state may still get a settled one.

**Not built: a journal of a hard outage's answers,** which a sibling would replay with no round trips. On `faults-65k` a hard outage has two to four
exchanges, and four fifths of its CPU time lie on its critical path, so a replay would repeat most of the cost. A hard outage that is under way still begins again.

**Found on the way.** A batch that handed on a hard outage at its admission went on as a task of its own. It was recognised by its address, which three
wrappers had since hidden. So it ran as a hard outage: ahead of other batches, in one of their eight places, and with its own place given to the next batch.

## What one failure still adds

A replica of the largest center of `faults-65k` was struck, on 32 threads at `d7340828`. These are two series, whose calm snapshots took 14.2 and 13.6 s. In a third
the host was too busy to tell.

| Added, s | 0.7 s before the end | 1.5 s before it | Halfway |
|---|---|---|---|
| Paused | 0.8, 2.5 | 0.8, 0.2 | 4.3, 2.5 |
| Killed | 1.8, 1.2 | -0.3, 0.4 | |

**The aim of 0.5 s is missed.** The late kills followed a restart, so one replica was cold. The 4.3 s and the late 2.5 s probably struck the replica at which the client
was waiting, and the client left it only after 4 s. The commands now wait at a sibling too, which was not timed on that machine. What remains is the work
under way, which a sibling begins again without the victim's memory of the last snapshot.
