# Turns by the curve's length, and what hard outages still cost

> How is a turn found in a few exchanges, and what do hard outages still cost?

**Partly superseded** by [One span for the other areas](one-span-for-the-other-areas.md).

## The problem

With the closing check, hard outages cost up to five times what they did in `7dbb7d4`. The aim was a fifth to a tenth of that. **It was missed:** large networks
take about two thirds, and what has gone is mostly the long chains of exchanges. Counts showed three kinds of cost:

| Kind | Counted |
|---|---|
| An ordinary outage of a large owner | 6 to 9 waypoints, up to half of whose legs were taken twice. About 60 linearisations, 45 factorisations of which 12 were whole, and a solve for each plant that switches. Only 200 to 500 of 20,000 rows move in a step |
| The other areas | Each solves every waypoint and tests every link, though in half of the outages looked at they move no voltage by 1e-6 pu |
| A turn that the owner does not find alone | Lockstep took two exchanges for each limit. In `areas-70k` one lies every 0.0003 of the share, so that was up to 300 exchanges, and then `undetermined` |

## The result

The hard outages of snapshot 1, by `solve_study --each`. These are single runs on a machine with four times more work than cores, so CPU times are good to a quarter.
`areas-70k` is every tenth outage of its list. The last column has one to three outages fewer, which stay on the fast path; the first has 46 of that study's 64.

| Exchanges, the most in a row; CPU-s | `7dbb7d4` | `14755bd` | Now |
|---|--:|--:|--:|
| `strained-62k` | 109, 5; 7.6 | 231, 24; 24 | 161, 15; 17 |
| `europe-13k` | 122, 34; 6.6 | 140, 38; 10 | 86, 31; 7.1 |
| `west-10k` | 107, 32; 1.4 | 158, 47; 3.0 | 130, 36; 3.2 |
| `faults-65k` | 627, 80; 36 | 833, 58; 126 | 661, 33; 83 |
| `continent-250k` | 277, 29; 43 | 405, 51; 213 | 319, 27; 145 |
| `areas-70k` | 291, 33; 32 | 1,501, 302; 162 | 490, 32; 94 |

| Change, on samples of 11 to 22 outages | Gain |
|---|---|
| Waypoints corrected across the curve, and a secant search for the turn | `areas-70k` from 720 exchanges to 147, and 60 CPU-s to 23. `faults-65k` and `continent-250k` a fifth of their CPU |
| A change of the factors stops where it has faded; links take half the solves; no search from a lower root among many ties. Measured only together | `strained-62k` from 8.0 CPU-s to 4.1, `faults-65k` from 9.9 to 7.9, `continent-250k` from 14 to 12 |
| Relaxation beside the fallback, not before it | The longest collapse of `case300` in two areas takes 80 exchanges for about 100 |

The oracle finds no ordinary root for 19 of the 20 `undetermined` outages of `continent-250k`, nor for the 4 of `faults-65k`. It does for `branch-184328`, which was `undetermined` in `7dbb7d4` too.
Without the search from above, no verdict of the kept cases changed; without that past switchbacks 12 did, and without the trial of limit states 9.

## What failed, and wrong guesses

A freer search met two holes in the check, which lockstep had never walked into.

- **Two signs close together are no collapse** where the share is least, as at a switchback's second turn. 833000054 with narrow ranges and 800 idle buses got 0.16 for 0.24. The check now tells the two apart.
- **A state was on the curve if the owner's buses and the X-nodes said so.** In `case59-corridor` a neighbour is past a nose of its own from 0.52 on, and its X-nodes hardly show that. Each area now judges the step for its own buses.
- No link joins the last state to the turn. A search that set out from a waypoint which had wandered found a turn of another piece of the curve, in kept case 7793935. It now starts from the chain's end, and takes only points that lie plainly ahead.
- Sliding every waypoint across the curve lost flat ones, where the equivalents say little of where it runs. A point slides only if its corrector is long and runs along the curve.
- Halving a link by share hardly shortens it where the curve steepens. It is halved by length.
- A link was refused before any exchange if the owner's half of the remainder missed. Across a stiff tie the other half cancels that.

## Not built

| Option | Why |
|---|---|
| A dense window of 400 rows to steer in | Estimated: 1.3 ms a step against 6, but 37 ms to set up, and every waypoint must still be solved and factored in full |
| Distant areas answer by the linear bound | Earlier counts give it at most 42% of the answering time, at ten times this path's tolerance. It is the next step that keeps the check as it is |
| Distant areas solve only the chain's end, and test one link from the start to there | It would take about four fifths of their work, but waypoints would no longer be legal states of every area |

## The floor

A point costs an area about 0.2 µs a bus, and a link 0.13. Eight points and six links of 250,000 buses are thus 0.6 CPU-s, whatever the owner does, and the
other areas are now half of the whole. A further factor of three needs the bound, all of a chain's points in the lanes of one sweep, or the last row above.
With thousands of ties, a quarter goes to the five blends of an outage that loses a tie, most of it in their coding.
