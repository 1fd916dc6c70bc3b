# Impedance by bus

> Why did one weak feeder slow its whole area?

One line of over 5 pu, even on a reserve path, made its whole area *high*. Such an area proved nothing by the linear bound, and each of its solves went on until no bus moved by 1e-5.

Now a mismatch counts in the remainder form by the impedance that its own bus is behind, and so do the allowances for the slack and the reactive limits. A solve may also end once the residuals behind the weak lines
are small in that proportion. If it has lost a line, the steps across the weak lines must be short too, since a bus may now hang on one. The longest step is found by a vector kernel.

Watching the steps at the weak lines' ends was dropped on paper: they include the area's common turn, which says nothing of the error.

| `faults-65k`, second snapshot, without hard outages | Before | After |
|---|--:|--:|
| First questions that needed an evaluation | 215,693 | 179,124 |
| Millions of buses evaluated for other centers, in groups of lanes | 288 | 232 |
| CPU-s in batches, side by side on a crowded machine, one run | 116 | 99 |

## Later questions were left alone

They are 123,586 evaluations, and 10 of those 99 CPU-s. Answering them from the last evaluated state needs a margin to every limit from that evaluation, and new values for its violations. That was not built.
