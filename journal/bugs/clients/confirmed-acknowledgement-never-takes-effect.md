# A confirmed acknowledgement never took effect

`confirmed-acknowledgement-never-takes-effect`, found by a model that tested 0.9.0.

**How it showed.** A snapshot was acknowledged before anybody had read its list, while a sibling was read. The call got 200, and all three replicas said `unacknowledged`.

**Cause.** The sibling read the inboxes before it took the snapshot. It recorded the entry with no effect, its book won on bytes, and every replay was dropped as a repeat.

**Fix.** An acknowledgement is a note that says by itself what it covers, and a book is done with it only once it has the list that was seen. See [the redesign](../../decisions/clients/a-book-that-only-caches.md). It costs one more round trip to the siblings.

**Test.** `tests/api/test_acknowledgements.py`, and `AlarmStorm`, which now also requires an effect. The race is not certain to show in one run.
