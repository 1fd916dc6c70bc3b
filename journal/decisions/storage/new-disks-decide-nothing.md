# New disks decide nothing

> What may a majority of empty disks erase, and how much of the history should they copy?

**The problem.** Erasure needs a majority, so that one wrong replica erases nothing. That assumed that new disks are a minority.
After a takeover or a restore they are not. They erased 8 of 24 archived solutions in one test and 16 of 24 in another, and in
a third they filled up and stopped every center. Only the chosen options were built.

| To keep what was archived | Why not, or why |
|---|---|
| Mark each blob that came from a sibling's archive | On going back, the copy comes from a standby's data folder, and a restore has no sibling. The mark would have to travel with every blob. |
| No erasure while any replica has archived the solution | One replica's archive would switch off the others' limits for ever. |
| Pass on how far `Expiry` has passed over the archive | It looks only at what is due. A solution that was archived early would be erased when it became due at the standbys. |
| **A note of how far any archive goes, which a disk reads once** | It needs no peer, survives any chain of replacements, and spares a bounded set. Disks that were there before judge as they did. |

| To disarm an old limit | Why not, or why |
|---|---|
| Compare the settings in the standby's poll | A limit that is lifted would end the standbys, and they might be missed only in the emergency. |
| The standby repeats the backup replica's vote | One mistyped limit would then erase. |
| **The standby only seconds** | An erasure needs its own limit and a current one. |

**Room.** The rule for expired detail leaves room for all solutions and for the detail to come, which is 8 GiB by default. For the
history itself that would mean that a disk which only just holds it never gets healthy. We first left a sixteenth of the history's size.
On the script's disks of 14 MB that was room for two solutions, and a larger share could exceed the disk. So it leaves a third of the room
that it first found, at most 1 GiB. That applies only to what was decided before the disk came. A replica that merely missed a recent solution
still copies it into its last free room, since that may be the second copy.
