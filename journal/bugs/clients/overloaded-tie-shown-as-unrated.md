# An overloaded tie was shown as unrated

`overloaded-tie-shown-as-unrated`, found by a model tester of the clients.

**How it showed.** A tie at 144% of its limit in amperes is unrated and unmarked on the map, in the table of ties and in show.

**Cause.** The map and the tables read only the public rating.

**Fix.** They take the higher of that and the loading in the center's own area. Others' ties without a rating are "not public".

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
