# Waiting reads leaked at a stop

`waiting-reads-leak-at-a-stop`. The address sanitizer found it, in [a model's runs](../../decisions/testing/sanitizers.md).

**How it showed.** Two replicas that were stopped under many reads each left about 360 kB allocated: the HTTP server's calls, loop and connections.

**Cause.** A read that waits for its turn keeps the calls alive, and they owned its queue. A running replica empties the
queue, so only a stop left the cycle. No answer was affected, but it fails `make sanitize`.

**Fix.** The router owns the queues. It costs nothing.

**Test.** `tests/cluster/test_every_route_at_once.py` under `make sanitize`. It shows the leak only if reads are waiting at the stop.
