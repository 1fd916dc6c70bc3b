# Closing a coupler cleared a low voltage

`closing-a-coupler-clears-a-low-voltage`, found by a model tester of studies and alarms.

**How it showed.** When a coupler closes, a busbar's worsening low voltage is called cleared, and comes back as new under the other busbar.

**Cause.** A bus's violation is listed under its first node, and was matched by that node.

**Fix.** The comparison and the trend look a node up in the bus that it belongs to in each solution.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
