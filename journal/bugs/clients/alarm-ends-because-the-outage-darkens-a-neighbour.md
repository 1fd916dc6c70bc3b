# An alarm ended because its outage darkened a neighbour

`alarm-ends-because-the-outage-darkens-a-neighbour`, found by a model that tested 0.9.0.

**How it showed.** After a switching, the outage that had overloaded a line blacked out the neighbour's town behind it. The alarm returned and ended.

**Cause.** The book looked at its own dark buses, and not at the outage's public `islanding`.

**Fix.** An alarm remembers both for each outage, and `Judge` holds it if either has grown. The state after its worst outage is rebuilt, in case other buses are dark now. An outage that always split the network, and now cuts off more of a neighbour, cannot be seen from here.

**Test.** `tests/api/test_ending_of_alarms.py`.
