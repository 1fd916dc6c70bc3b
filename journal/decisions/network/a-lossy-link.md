# A lossy link

> What does 5% packet loss at one center cost, and what would lessen that?

The aim is 1.5 times the usual latency at Tidewater size. **It is missed.** Since the runs below, a lossy connection switches to BBR and a shorter timer.
With that, [separate machines](../testing/separate-machines.md) gave 2.2 times.

These runs used `bench.overload`'s rig with 14 centers of two cores, 62,000 buses and 3,000 outages. One center lost 5% of its packets each way.
Without loss a snapshot took 0.9 s in all three. Each row is one run on a shared machine, the last two overlapped, and the answers were not checked.

| | Snapshots with loss, s |
|---|---|
| Today | 1.6, 2.4, 2.0, 2.3, 2.1, 2.6, 2.6, 2.3 |
| The pace learns what its link loses at random (`experiments/wide-area/learn-the-random-loss.patch`) | 2.0, 1.5, 1.6, 2.2 |
| The same, and TCP sends again after 50 ms in place of 200 | 1.5, 1.5, 1.7, 2.1 |

Today `Capacity` takes a twentieth of resent bytes for an overflow, so random loss can lower the pace. The third row was set
in the rig's routes. A replica could ask for it with `TCP_RTO_MIN_US`, on recent kernels only.

Four snapshots show little, and neither change reaches the aim. Both could harm a slow link that really overflows, which was
not measured. So neither was taken.
