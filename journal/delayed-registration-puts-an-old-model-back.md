# A delayed registration puts an old model back

`delayed-registration-puts-an-old-model-back`. Cured for the commands, the Python client and any call with a `rank`, and open for other calls. It is what remains of
[a bug](paused-replica-puts-an-old-model-back.md) that a model tester of the clients found.

**How it shows.** A client gives up registering B through a proxy, and registers B and then C at a sibling. The proxy delivers the first request and
waits for the answer. It gets 200, and B is the newest.

**Cause.** A replica knows that a client has left only by its closed connection. The late request is byte for byte that of a client that rolls back to B, which must work.

**Fix.** A client reads `next_rank` from `GET /v1/models/ranks` and sends it with every try. The store gives the model that rank, not a new one.
Ranks merge by the maximum, so a repeat changes nothing, and a late try lands below whatever began after it. Its answer says so in a remark.
While the clock is behind the highest rank, two clients can read the same one. The later to arrive then goes just below the newest. A rank
that is over a minute ahead is cut back, so that no client can use up the range.

**Rejected.** Refusing a call if the highest rank has moved leaves a race, since a rank is drawn one round before any sibling sees it. It also lets
a late try get a live call refused. The rank is not in `/v1/status`, which is 503 while a replica mends its files, and which readers can crowd out.

**Why a call without a rank has no cure.** Take two histories. In one, a client registers B and C, then connects and sends B to roll back. In the other, a proxy
connects at that moment and sends the B that it held. Every replica sees the same bytes at the same times, and the newest must be B in one and C in the other.
Ignoring every repeat without a rank would bring back [replay-solves-a-withdrawn-model](replay-solves-a-withdrawn-model.md), which takes no fault at all,
and a late B that was never repeated would still win. Refusing such calls would break every program written for 0.4.0.

**Cost.** One more call for each registration. Against replicas that still run 0.4.0, the clients get 404 for it and send no rank. Ranks of
calls that were given up are ordered by the agreed clock, so two replicas' clocks must differ by less than the time from one call's start to the next one's.

**Tests.** In `tests/bugs/test_delayed_registration_puts_an_old_model_back.py`, the test of both clients failed without the fix, and the one without a rank is
expected to fail. `DeskTest.ARegistrationWithARankPassesNoLaterOneEvenWhileTheClockIsBehind` has the equal ranks.
