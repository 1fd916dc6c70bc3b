# Reading back the state that was checked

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

## Weak networks in the lanes

A tie mismatch of 1e-4 pu was up to 2.3e-4 pu of voltage. Estimating the error from the base equivalents cured one seed
of five: where a neighbour's plants had reached limits, the estimate was 14 to 28 times too small. Those outages had all
needed 7 to 13 exchanges, so the bound is 25 times tighter from the fourth exchange, and the general path takes over
after the ninth. `stitched-62k` kept its 190 and 161 exchanges in two snapshots. case9241pegase cut 14 ways went from 667
to 584 in the lanes, and from 69 to 122 outages on the general path.

A tighter residual for lanes that took ten iterations cured nothing, and sent more of `stitched-62k` down the general
path. It was removed.
