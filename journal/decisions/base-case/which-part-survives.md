# Which part survives

> How is the main part found without telling loads, whatever the borders?

## The problem

One listed outage that split off a radial tie made every area send its exact load and largest PMAX, in every snapshot.
The rule was wrong as well: net load could be negative, and the winner need have no unit, so `case533mt_lo` had `shortfall`
on 530 of 533 outages. It now has one, the loss of its only source.

## Connectivity first

Each closed half says whether a unit runs behind it. A part with none cannot win, which settles every outage that cuts off
only load. In the base case the main island matters only if some island has no solution, so an ordinary split asks nothing.

## Then bounds

| Option | What crosses |
|---|---|
| Exact loads, from the areas concerned | A piece with one load gives that load |
| "Is your load under T?" | One bit, but T tells the asker's load, and parts of several areas need a search |
| Secure comparison | Nothing, at the price of a cryptographic protocol among peers that are trusted anyway |
| **Bounds that narrow while the decision is open** | For a plant behind a tie: "under 1 MW", from its area alone |

The steps are a factor of 16, a factor of 2, 1 in 64, and exact. The part with the most areas answers last, and at first
through one area only, since a lower bound on a part of it is usually enough. The owner uses its own exact load. At worst a
quantity takes six exchanges. Loads are whole watts, so sums do not depend on their order, nor therefore on the cut.

## Ties that the borders must not break

| Tie | Tried | Chosen |
|---|---|---|
| Equal PMAX | A hash of the unit's data leaks nothing, but twin units are common and hash alike. Ranks from `split` go stale when a snapshot changes PMAX | The rows, compared by the same bounds, and only between units that are exactly equal |
| Several reference buses | Making the later ones PV buses, as 0.3.0 did, now changes who shares the slack. Comparing bus numbers would cost exchanges in every snapshot of a federation where each center has a reference bus | `split` writes their order into the models |

So a tie on PMAX does tell the leading bits of two rows. No rule can follow the rows and hide which comes first.

## The order of questions

Batches were in the list's order within equal reach, and the lanes sorted each question by effort, so ties and generators
came first. Questions now go in the order of the keys, which are keyed digests. Which batch an outage is in still follows its
reach; the boundary values in the same question tell more than that.
