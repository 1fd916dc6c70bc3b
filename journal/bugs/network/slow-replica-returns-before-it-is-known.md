# A slow replica took work again before it was known to be slow

CI found it: `SlowMinority.CostsLittleOnceItIsKnown/35` began to fail after changes elsewhere.

**How it showed.** A minority of each center had 2 s more on its round trips to other centers. The fourth snapshot after that took 4157 ms, where 4000 are allowed. 3 seeds of 16 failed.

**Cause.** The siblings of such a replica cannot see its links, so it must step aside itself. At first it does, since it hears no quorum. After one slow round trip the replies come, and it returns.
It steps aside for good only when two witnesses are sure, and for that each waited for the reply to a probe that left after the first late reply: another 2 s.
The traced snapshot began in that gap. Three centers waited for a slow sibling, one of them for 3.9 s.

**Fix.** What a pause has held up comes at once, each reply less late than the last. So a reply that comes over 300 ms after the first late one, and is as late, makes a witness sure, whenever its probe left.
The test is unchanged. It passes with 16 seeds of 16, and the slowest snapshot of a run takes 2379 to 3686 ms, where it took 2458 to 4157.

**Cost.** No more probes are needed. A replica whose link is slow for one round trip and a little more now steps aside, until its replies are in time. That was not measured on real processes.

**What is left.** The gap is shorter, but not closed: the witnesses' word still crosses the slow link. Nothing else was tried.
Being sure after two strikes was not, since a single pause brings two.
