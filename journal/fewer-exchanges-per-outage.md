# Fewer sweeps for each outage

## The problem

Every exchange makes all 13 other areas sweep their networks, twice on average. Started cold, the outages of
`stitched-62k` need 2.2 exchanges each, so the other areas do 4.4 times the least work that the invariant allows. A
third of the outages, those that need three exchanges or more, cause about half of it.

Work is counted here in millions of buses swept by a group of 16 lanes, at the areas that do not own the outage, with a
narrow group as two thirds. Unlike time, that does not depend on the machine's load. The least possible is 11.6.

## Options

| | Work | Exchanges of the slowest outage | Kept |
|---|---|---|---|
| Cold, batches in list order | 59.8 | 8 | |
| Start from the last snapshot's correction | 47.7 | 6 | Yes |
| Also sort outages by size before batching | 45.2 | 6 | Yes |
| Drafts, stopping below a residual of 0.1 pu | 43.9 | 11 | No |
| Drafts, below 0.01 pu | 40.5 | 8 | No |
| Drafts, below 0.01 pu, only after very large mismatches | 41.2 | 6 | No |

A *draft* is an exchange that the owner expects to fail. The area stops after one sweep, and corrects its flows to first
order with the forward solve that it has done anyway. The prediction is good: after a mismatch above 0.003 pu, nine in
ten next exchanges fail too. But rough answers slow the outer iteration, and the slowest outage sets the latency across
a wide-area network. The variant that does no harm saves under 5% of a snapshot's CPU, for a third kind of answer in the
protocol. It is `experiments/lanes/drafts.patch`, against 8efbb9f. Letting the owner stop early in a draft saved
nothing, because it needed the iterations later.

## What I got wrong

I expected the last correction to bring nearly every outage down to one exchange. It did so for half of them. About 570
still start with a mismatch near 0.02 pu, with or without reactive limits, so it is not switching, and not curvature,
which the memory does cover. My reading is the slack: many units sit at PMAX, so the response to it has a kink at zero,
and the base case's slack moves from one side to the other as the snapshots drift. I did not prove that.

## Not built

- **Each area's response to a few large values of the slack**, sent with its equivalent. It should remove that kink's
  error, perhaps a tenth of the work. It would also tell every peer how much headroom the area has.
- **Keeping an area's voltages between exchanges**, with one sweep in each. I estimate a third of the work. It needs
  about 800 MB, and a batch would have to stay with one replica of each area.
- **Not asking areas again whose boundary has barely moved.** The slack is global, so it applies only after small
  mismatches: about 5%.
