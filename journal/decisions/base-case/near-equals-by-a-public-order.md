# Near equals are decided by a public order

> How are equal units and loads told apart without telling them?

**Problem.** Where an outage leaves two parts with units, or takes the reference bus, the conductor compares loads or PMAX
across centers. It asked for closer bounds until one rival was left, and so for the exact value, and then the unit's row,
when two were equal. A recording of two centers with a unit of 1,234.567 MW each had that number on the wire.

| Option | What crosses | Result |
|---|---|---|
| Exact values at the end, as before | PMAX, row and load to the watt | The same under every cut |
| Stop at 1 in 64; the lowest center number decides | Bounds alone | Equal units go by the borders, not by their rows |
| Compare sums of loads that are each rounded down | The same | Always right beyond 1 in 64, but two equal parts are told apart by how their loads round, and so by the cut. Not built |
| Stop at 1 in 64; overlapping bounds are equal; an order in the settings decides | The same, and that order | Chosen |

`split` orders the centers by their largest running unit, so a study mostly gets the unit that the whole case would.
Inside one center nothing is rounded: it names the greater of its own pieces, and gives no bounds at all. The conductor
rounds its own values too, or the verdict would depend on who conducts.

**Where the order lives.** In `Physics` it would be copied for every unit of every network. In the model it would change
a stored form. It is in the settings, and the base result carries it to the owners of outages.

**A wrong guess.** I first ordered the centers by all their units. Of three equal units, the first at the reference bus,
the wrong one then took over in some cuts: the order matters only once the reference is lost, so units there must not
count. It still cannot be right for every outage. Among 300 random networks with islands, at least five have another reference than
the whole case would, and the audit accepts either of two near equals.

**Tests.** `MainPart.*`, `Survey.GivesNoBoundsCloserThanOneIn128`, and the recording in
`test_single_fields.py`. One test demanded that loads a watt apart be told apart under every cut. That is
now demanded inside a center, and of loads 2% apart under every cut.
