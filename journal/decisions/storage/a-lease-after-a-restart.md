# A lease after a restart

> May a backup replica that has restarted, and reaches no other center, give its primary site a lease?

**The problem.** Its disk may have forgotten a takeover. If the successors serve by themselves, a lease would let both sites serve. So it
gave none without a seat, and one restart stopped a center that was cut off.

| Evidence that no successor serves | Why not, or why |
|---|---|
| Its own disk, or a file beside its keys | A machine's image can go back whole. |
| The standbys say that they still wait | Any packed folder can be a successor, and standbys are packed anew after a takeover. Those that wait prove nothing about others. |
| A farewell of the last boot | Another boot may have run in between. |
| **A primary replica still holds a lease after the restart** | A backup replica counts a successor only 13 s after the last lease. So no earlier boot has counted one, and this boot will wait likewise. |

Only the last was built. The primary's request names the boot that it has heard, so it was made after the restart. We first meant the
primary to judge by itself when a grant came. But then a primary that restarts next would get nothing. Three conditions came from
trying to break it on paper:

- The backup replica's ledger must reach the primary's. Otherwise a successor would vouch for leases to the machines that it replaced.
- It must run on the machine that last held its seat. On another, the earlier process may still run, and take over with nothing announced.
- Its grants count toward no quorum, since it may have forgotten a vote.

A grant from a process that has yet to learn of its replica's last seat is now ignored too.

**What cannot be cured.** Let the backup replica be silent for longer than the lease. In one run it was switched off. In another it was
only cut off from the primary site, took over, and had newly packed machines catch up. Then its disk went back, and it restarted within
reach of the primary site alone, and of any standby that was cut off meanwhile. All of these see the same in both runs. A lease is
wrong in the second, so there is none in the first.
