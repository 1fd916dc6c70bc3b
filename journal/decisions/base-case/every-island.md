# Every island

> How are many islands, and DC lines between them, solved by a solver of one?

## The problem

Version 0.3.0 solved the island with the most load and called the rest dark. A center that separated read "2999 solved" and
"Violations: none", and `case_SyntheticUSA` published with 218 GW dark. Everything below the conductors assumes one island:
one slack scalar, one gauge, one set of factors, one equivalent for each area.

## Options

| Option | For | Against |
|---|---|---|
| One system with a slack and a gauge for each island | One solve | Every message, kernel and stored state changes. An island with no solution spoils the others' steps. |
| The one-island solver once for each island, on the area's model with the other buses dark | Almost no new code | Each island costs a whole area: its factors, tables and stored voltages. At about 4 ms to settle an area of 4,400 buses, 1,000 islands would take 4 s. |
| **The same, but each lesser island on a model cut out for it** | Cost follows the buses. The lanes and the Newton code are unchanged. | Positions must be translated, and stored states must say which model they are on. |

Only the third was built; the second is its special case for an island with over half of an area's buses. That case
keeps the ordinary snapshot as it was: the prepared model, its lanes' schedule and its memory of outages. Cut-out models are
kept from one snapshot to the next, by their buses. Start values are kept for the whole area, so that they outlast a change of islands.

| Case | Result |
|---|---|
| `stitched-62k` with one center separated, 42 processes on a loaded 32-core machine | Published in 1.2 s, both islands right against the oracle |
| `case_SyntheticUSA` in 14 areas, with 9 DC outages and 298 others | Three islands, no load dark, 1.2 s |
| 200 and 2,000 islands of three buses, every single outage, one thread | 0.03 s and 0.18 s in all. The same 3 exchanges and 3 kB |
| 1,500 random networks with islands and DC lines, 98,000 solved outages | No fault against the central oracle |

## Islands with no tie stay home

The first plan had the combiner conduct every island. That tells it how many islands an area has, which is a count of the
interior, and spends round trips on what one area can do alone. So an area solves those itself, inside one answer, and
tells only the verdict of its greatest. They cannot be solved when the snapshot is opened, because a DC line's far end may turn out dark.

Islands end their base solves at different exchanges, so a center's base solution may rest on several answers. Asking all
final questions once more would have given one answer, but another replica starts from another seed, and need not reach the same state.

## DC lines

A terminal is a unit with fixed power, after the generators. Losing it is then losing a unit, which the lanes already do. It
does not count as a running unit, so losing a line darkens nothing, and there is no cascade to follow: first the islands'
survivors, then the lines that this takes out, then the solves.

| The two ends are | The far end learns of it by |
|---|---|
| In one piece of one area | `Unit::partner` |
| In two pieces, or two centers | `Scope.dead_dc_lines`, from the conductor, which knows which piece has each end |
| In an island where the owner has no bus | The same. The owner conducts there as an area of one dark bus |
| In another center's island with no tie | One question, which that center solves by itself |

Lines inside an area are named to peers by the pair of pieces that they join, so their number stays private.

## Wrong guesses

- Outages that change nothing were first called solved with no exchange. That showed peers which elements are out of service,
  and broke the simulator's rule of one stored state for each solved outage. They go through the lanes again.
- An outage that darkened a terminal was first left unstudied if the line's far end lay in an unsolved island. That hid
  violations in an island that had a solution. Only an outage that names such a line is unstudied.
- An open element was first judged by its owner's end alone, so its status depended on the cut. Areas now say which of their
  open ties and idle DC lines stand at a solved bus.

## Joining again

The snapshot in which a separated center rejoined started from the split solution, whose two sets of angles do not fit
together, and took 15 exchanges where a cold start took 1. Now an area says when a tie has closed after a split, and all start
from their models. Islands that join inside one area still start from the last solution.

## Under faults

The history checker ran for 60 s on two islands that both span three centers, with a DC line between them, while replicas were
killed and paused in mid-solve and disks were emptied. Its first run failed all 221 solutions by the line's 40 MW: it did not ask
for `dc_terminals`. With that list, 225 solutions kept every promise.
