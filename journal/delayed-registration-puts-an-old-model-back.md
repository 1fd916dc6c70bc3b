# A delayed registration puts an old model back

`delayed-registration-puts-an-old-model-back`. Open. It is what remains of
[a bug](paused-replica-puts-an-old-model-back.md) that a model tester of the clients found.

**How it shows.** A client gives up registering B through a proxy, and registers B and then C at a sibling. The proxy delivers the first request and
waits for the answer. It gets 200, and B is the newest.

**Cause.** A replica knows that a client has left only by its closed connection. The late request is byte for byte that of a client that rolls back to B, which must work.

**Considered, and not built.** No replica can tell the two apart from today's request. The client would have to send a count of registrations, or an ID that its
repeats share, and a majority would have to check it. That is a change to the API and the store, and protects only clients that send it.

**Test.** `tests/bugs/test_delayed_registration_puts_an_old_model_back.py`, expected to fail.
