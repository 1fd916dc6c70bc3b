# A delayed registration puts an old model back

`delayed-registration-puts-an-old-model-back`. Cured in two steps: first for calls with a `rank`, then for the others. It is what remains of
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

**Why no order is right for a call without a rank.** Take two histories. In one, a client registers B and C, then connects and sends B to roll back. In the other, a proxy
connects at that moment and sends the B that it held. Every replica sees the same bytes at the same times, and the newest must be B in one and C in the other.
Ignoring every repeat without a rank would bring back [replay-solves-a-withdrawn-model](../commands/replay-solves-a-withdrawn-model.md), which takes no fault at all,
and a late B that was never repeated would still win. Refusing such calls would break every program written for 0.4.0.

**The second step.** Since no order is right, none is chosen. Such a call saves its model and records when it arrived, which is all that is known: it began
no later. The models that may be the newest are the one of the highest rank, and those offered since that rank was drawn. The status lists them, and
`replay` names them and stops before it uses up an ID. So the withdrawn model is not solved, and neither is the delayed one. The store no longer draws ranks,
so it lost its check on whether the client still waits, and the highest rank in every reply.

| Option for a call without a rank | Delayed repeat | Delayed, never repeated | Plain rollback | Plain new model |
|---|---|---|---|---|
| Arrival decides, as before | wrong | wrong | right | right |
| Arrival decides for a new model only | right | wrong | silently ignored | right |
| It never counts | right | right | silently ignored | silently ignored |
| It makes a choice, which commands refuse to make | refused | refused | refused | refused |

The last is the only one with no wrong answer. Its price is that a program which posts plainly and then runs `replay` must now send a rank. One that names its
version in each submission notices only a remark.

**Cost.** One more call for each registration. Against replicas that still run 0.4.0, the clients get 404 for it and send no rank. Ranks of
calls that were given up are ordered by the agreed clock, so two replicas' clocks must differ by less than the time from one call's start to the next one's.

**Tests.** In `tests/api/test_late_registrations.py`, each test failed without its step. So did
`DeskTest.ARegistrationWithoutARank*` and `*PausedAtAnyStep*`, which pauses a registration at 40 moments. `DeskTest.ARegistrationWithARankPassesNoLaterOneEvenWhileTheClockIsBehind` has the equal ranks.
