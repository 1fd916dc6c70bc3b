# A study fired a scheme on the false flows beyond the span

`study-fires-a-scheme-on-false-flows`. A model that tested the span found it, before any release had it.

**How it showed.** A scheme tripped a plant, which took the slack beyond a neighbour's span. Its unit had no PMAX there, so the flow came over
the wrong tie, whose relay shed load. That brought the slack back, and the study showed a secure settled state with 150 MW on each tie.
The same change, published, gave 280 and 610 MW and an overload.

**Cause.** An area checked only the instant and the last round. The rounds between choose what the devices do.

**Fix.** At the confirmation, each area also reads the states that it has given for the owner's other rounds, and names the settled stage
that any of them beyond its span has led to. A manifest leaves those rounds out, and their keys were bare digests. So a round's key
now ends in the same 20 bits as its outage's.

| Other ways | Why not |
|---|---|
| The area answers that the next round is unsolvable | An owner's own states are in no answer, so its own span would go unchecked |
| Name every round's answers in the manifest | Each live snapshot would carry and keep them |
| Withhold every stage of several rounds, once one round lies beyond | With moving taps that is most of them |

**Cost.** A neighbour can tell which outage's key a round belongs to. Two outages whose keys end alike, one pair in a million, are withheld
together. So is a stage whose earlier round only passed beyond the span on its way. A study reads the details of its rounds once more.

**Tests.** The first two in `tests/study/test_false_equations.py`.
