# A small federation waited too long for its hubs

`FailingHubs.GetNoOtherCenterBlamedThoughConnectingIsSlow` began to fail after changes that had nothing to do with it.

**How it showed.** On a hundredth of a core, the refusal of a failed hub came up to 0.3 s after its 4 s. Over more seeds it did so in 3 or 4 of 80 such runs, with and without
[the rules for starvation](../snapshots/starved-replicas-refuse-and-blame.md). So the test had passed by luck.

**Cause.** Replicas turned to direct links only at the second review without a quorum. With the handshakes, the first inquiry began 2 s after the deadline.

**What failed.** Seven inquirers proposed within 0.4 s, and I took their duel for the cause. Staggering them by 0.2 to 0.4 s hardly saved a ballot, and made 5 to 15 of 160 runs late in place of 4.

**Cure.** A federation that is no crowd could do without hubs altogether, so it connects directly at the first such review. The mean time of the refusal fell from 3.4 s to 2.6.

**What remains.** On a hundredth of a core, 2 of those 160 runs are still late. The guarantees say that a shortage of CPU may do that.

**Tried again for 0.10.0,** when a row more at each start shifted the test onto such a run. With the hub paused in the last second before the deadline, on a hundredth
of a core, 5 of 160 runs were late. In the one that was traced, no replica reached another center until 2.4 s after the deadline. Connecting as soon as the last hub
is given up, and not at the next review, made 104 of those 160 late. That was not explained, and was taken out.

**The explanation, and a further cure.** A run is in time if the links return late, since each center then refuses alone. The late runs are those whose links
return just before that, and leave the ledger too little time. So earlier links made more of them. Now a center that was cut off after the deadline, and still finds
another center away at 3 s, refuses alone though it has a quorum again. Of 100 seeds with the hub paused on a hundredth of a core, 4 are late in place of 9.
Those were not traced. A first form went by one replica's own lost quorum, and left 2 late, with a wait of 2.6, 3 or 3.3 s alike. But `HealedMinority` showed that a
minority whose links had just returned then refused for its whole center. So the center must have been found cut off, and crowds are left out.

That form failed the test again after the next change of the probes, on a run with no cut after the deadline, in which five proposers duelled. So it is also
enough that most of the center's replicas report another center as away. Of 150 seeds, 5 are late by the first ground alone, 7 by the second, and 4 by both.
In those, siblings take 0.7 s to answer each other. The guarantees' row on a shortage of CPU covers them, but the test can still fall on one.
