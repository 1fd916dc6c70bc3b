# Reading back the state that was checked

> How does a read find the very state that was checked?

**Superseded** by [Reading without a replay](reading-without-a-replay.md).

An outage is stored as an area's X-node voltages and limit states, because whole states would be 16 bytes for every bus
and outage. A read solves the area again, held at its X-nodes. The solve never held the owner's area that way, and near
a series resonance the two problems differ. In 12,000 random networks, five had reads with flows up to 1e-3 pu out. In
the next 12,000, two had reads on a twin root, with the reference bus up to 0.95 degrees from its angle.

I nearly dismissed those two. The audit said only that the reference bus had turned, its threshold is 5e-4 degrees, and
I took it for rounding. Printing the size showed otherwise.

| Option | Result |
|---|---|
| Accept a lane only if its next step would move no tie flow by 1e-4 pu | Kept. It uses the base factors, so it missed seeds 2848 and 11344, where the outage itself changes the area. |
| Store the tie flows | Not built: two more values for each half tie, where the boundary has two. |
| Store three weighted sums of them | Kept, at 14 bytes. The error lies along one direction, so one sum fixes it; three make it unlikely that all are blind to it. It cured every failing read. |
| Correct by the least change of X-node voltages | Not built: it would put the whole correction into the stiffest tie. The least change of residuals stays within what was checked. |
| General path: rounded voltages as hints, when far from the base | The first design. It guessed which states could be found again. Now the short form is tried when it is saved, and the whole state is kept if it does not come back. |

## Against storing every voltage

`experiments/lanes/stored_states.cpp` stores each bus's voltage as a difference from the base case, in the code that
X-nodes use, and compresses it. The figures are for one outage in all 14 areas, the mean of 100, on one core of a Zen 5.

    ninja -C build stored_states && build/bin/stored_states STUDY

| `stitched-62k`; `synth:uneven` | kB | To write, ms | To read, ms |
|---|---|---|---|
| **Solved again**, from the X-nodes | under 4 | nothing more | 61; 35 |
| Stored finely enough to give flows | 83; 127 | 0.8; 0.9 | 15; 16 |
| Stored to 1e-6 pu, which gives no flow through a short line | 61; 78 | 0.6; 0.7 | 15; 15 |

A stored read is its decoding plus the 14 ms that a report of any known state takes. It would be up to four times as
fast, and would need none of the care above. But 3,000 outages would take 250 to 380 MB in each of three replicas, against
a limit of 100 MB for all, and writing them would double the lanes' CPU time. The average area is read in 4 ms as it is.

## Two faults that a longer search found

- **A stiff path to a tie.** A read puts a plant exactly at its setpoint. The lanes held a plant as firmly as its own tie,
  but seed 6620 has a link of 1e-7 pu between the plant and such a tie, and its read was 1.3e-3 pu out. A plant is now
  held as firmly as the weakest line on its stiffest path to an X-node.
- **A runaway island.** In seed 1822 an island drifted to 1e19 pu while the slack searched for headroom that was not
  there. Its lost line's current is added and taken out again, which rounded the live end's residual to nothing, and a
  shortfall passed as solved. A lane now fails if a dark bus passes 10 pu.

## A read that must succeed

Seven reads in 20 million still failed, all in areas with no tie. There a read fixes the slack and lets the reference bus
take what is left, while the solve shared it. That problem has roots of its own, one with 6.7 pu at the reference bus. I
had expected resonance. A further search of 2.7 million found one that was: seed 6113906, whose owner has a gain of 48.

| Option | Result |
|---|---|
| Try every read when it is saved | Not built: 4 ms for each area and outage, against about 0.1 ms for solving it. In the lanes and for owners alone, I estimate 7% more |
| Store small areas whole | Not built. It would cure the random networks, and stop them testing what large areas do |
| **Replay the lanes** | Kept as the last resort. Made the first, on 67,000 outages, it came back in every held area and every area with no tie. It failed for 378 owners with ties, which it has to hold |
| **An owner with a gain over 4 tries a replay** | Kept. In 3.6 million outages five reads needed more than Newton's method and a nudge. All were owners', with gains of 5.9 to 173. The studies and public cases, cut by `split`, have at most 2.9 |
| It tries the whole read, Newton's method first | The first design. On `stitched-62k` cut at random that took 350 ms an outage, and stored 9 of 185 whole. A replay takes 16 ms, and about as few need storing |
| Store the owner's tie flows, and read it against resistors | Not built. It damps the resonance, but moves the X-nodes, which a stiff tie turns into a flow |

I took an owner whose outage itself makes a resonance to be too rare to meet. The next 3.6 million had two, seeds 6856862
and 6859794, with gains of about 1. Each had lost a line beside a series capacitor. No threshold on the base case can
see that, so the read got a method that does not mind it: Gauss and Newton's, with the three sums as further equations.
A direction that is singular only when the area is held must change its tie flows, so the sums see it. Both seeds take
three steps.

Made the first resort in 8,000 networks, it failed in 9 of about a million reads, and in 13 of the 366 that a replay had
not brought back. So it is no guarantee, but it stands behind a case that arises once in some millions. My first version
left out the residuals of plants that return to their setpoints, which is harmless anywhere but near a resonance.

## Weak networks in the lanes

A tie mismatch of 1e-4 pu was up to 2.3e-4 pu of voltage. Estimating the error from the base equivalents cured one seed
of five: where a neighbour's plants had reached limits, the estimate was 14 to 28 times too small. Those outages had all
needed 7 to 13 exchanges, so the bound is 25 times tighter from the fourth exchange, and the general path takes over
after the ninth. `stitched-62k` kept its 190 and 161 exchanges in two snapshots. case9241pegase cut 14 ways went from 667
to 584 in the lanes, and from 69 to 122 outages on the general path.

A tighter residual for lanes that took ten iterations cured nothing, and sent more of `stitched-62k` down the general
path. It was removed.

A later search of 80,000 networks found two outages that it does cure: seed 138258, which was 2.3e-4 pu out after seven
exchanges, and seed 146546, after twenty iterations. As a tolerance it again sent up to 13 more outages of `stitched-62k`
down the general path, because the rounding of the X-nodes is of the same size. It is now an aim: from the fourteenth
iteration, or after the fourth exchange, an owner goes on to a quarter of the tolerance, or until it has passed three times.
That costs no outage its lane.
