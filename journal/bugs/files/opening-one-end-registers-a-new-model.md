# Opening one end of a line registers a new model

A model tester, whose part was "public reports", found `opening-one-end-registers-a-new-model`. The flows are right,
but switching is promised to need no model.

## Cause

A branch gets a node and an open switch at an end only while that end alone is open, so that it keeps its charging.

## What failed

Every end of every branch got that node and switch beforehand. The tester's script then held. But the outage of a busbar
opened the new switches and left the lines charged from their other ends: a bus stood at 1.060 pu for 0.995. Three tests
of whole networks failed too, two of them on traced outages. The model of 10,000 buses grew from 3.7 MB to 7.0 MB.
That would trade a stored model for a wrong answer, so it was not kept.

Stating the branch as off, with its charging as a shunt at the other bus, was not built. It would hide that branch's own
flow, and its outage would do nothing.

## Fix

From protocol 9 on, a snapshot may state a branch's `open_end`, and the topology step gives that end a hidden bus. The
watch compares the models without their links. If the list has the outage of the busbar at that end, what that outage takes
has changed, and a model is registered as for any other change of the list.

## Test

`test_a_line_opens_at_one_end_without_a_new_model` and `test_ends_open_and_close_at_random`, in
`tests/importer/test_cycles_equal_fresh_imports.py`.
