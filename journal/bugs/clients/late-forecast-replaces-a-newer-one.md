# A late forecast replaced a newer one

`late-forecast-replaces-a-newer-one`. A model tester of the record of clients' requests found it.

**How it showed.** A forecast waited at a paused replica while its command moved on. A second forecast was confirmed.
When the replica woke, studies used the first again.

**Cause.** The note's version was drawn when the call was served. `PUT /v1/advisory` had the same fault.

**Fix.** Clients read a rank once, and send it with every try. It becomes the note's version, so a late try gets 409. A
call without a rank acts only if its client is still connected and it reached the machine under 5 s ago, by `TCP_INFO`.
That is asked after its version has been drawn.

**Tried or weighed.** Clamping a client's rank to this replica's clock, as for models, would let a late try pass a later
write when a clock is ahead. Demanding a rank would break every program written for 0.7.0.

**Cost.** One more call for each forecast. A client that half-closes its socket must send a rank.

**Since then,** [a call without a rank replaces nothing](held-back-call-without-a-rank-acts-late.md).

**Test.** `tests/api/test_write_gate.py`.
