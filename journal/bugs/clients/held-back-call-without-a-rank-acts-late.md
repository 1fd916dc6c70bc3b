# A held-back call without a rank acted late

`held-back-call-without-a-rank-acts-late` and `large-forecast-that-waited-replaces-a-newer-one`. They were left of [a model
tester's find](late-forecast-replaces-a-newer-one.md).

**How it showed.** A program sends a forecast of 50 MW twice, since a proxy holds its first try, and then one of 90 MW.
The proxy delivers that first try, and studies use 50 MW. A paused replica did the same with a body of 226 kB or more:
the sender was held back by the socket's buffer, so the last byte came late and the call passed for a fresh one.

**Cause.** The call does not say when it was made. Take a second run, in which the first try is lost and the program
later goes back to 50 MW. The replica gets the same bytes at the same times. So no test of a call's age can be right.

**Fix.** A call without a rank replaces nothing. It may give the first value for its key, or repeat the last, and
otherwise gets 409 with the call that gives a rank. Its version is drawn before the siblings are asked, so a replica that
pauses after hearing that there is none still loses to a write that began later. Forecasts and the advisory setting no
longer ask how old a call is.

**Weighed.** We had turned this down, since it stops a program that renews a forecast without a rank. But that program
now gets an error that names the step, where before it could lose a confirmed forecast in silence. Demanding a rank of
first writes too would break every plain `curl` call, for the one case below.

**The other writes.** Models have had this rule, ranks of models only rise, a snapshot's ID takes one submission, an
approval names its revision, and a certificate counts by its own dates. A withdrawal by name alone is not refused for
lack of `only`: a late one ends a token too many, which is the safe side. It keeps the test of its age, which is exact
for a call with no body.

**What remained.** [Two first writes for one key](two-first-writes-without-a-rank-both-confirm.md) that were under way at
once were both confirmed.

**Tests.** `tests/api/test_delayed_and_lost_calls.py` and `tests/api/test_write_gate.py`.
