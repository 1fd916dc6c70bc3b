# A first handover omitted earlier violations unmarked

`handover-after-an-upgrade-omits-earlier-violations`, found by a model that tested 0.9.0.

**How it showed.** After an upgrade from 0.8.0, the handover of eight hours lacked an overload of 50 minutes before, and did not say that it knew only ten minutes.

**Cause.** A first book takes ten minutes of solutions, and any book passes over those that are lost or too many. It did not note that.

**Fix.** It saves the time from which it is whole, and every view of a handover that reaches further back says so. A book of 0.9.0 does not know its own gaps.

**Test.** `tests/api/test_acknowledgements.py`, with a lost solution.
