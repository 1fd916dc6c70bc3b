# Waiting reads leaked at a stop

`waiting-reads-leak-at-a-stop`. The address sanitizer found it, in [a model's runs](../../decisions/testing/sanitizers.md).

**How it showed.** Two replicas that were stopped under many reads each left about 360 kB allocated: the HTTP server's calls, loop and connections.

**Cause.** A read that waits for its turn keeps the calls alive, and they owned its queue. A running replica empties the
queue, so only a stop left the cycle. No answer was affected, but it fails `make sanitize`.

**Fix.** The router owns the queues. It costs nothing.

**Test.** `tests/cluster/test_every_route_at_once.py` under `make sanitize`. It shows the leak only if reads are waiting at the stop.

## Again, in the desk

In 0.9.0, two seeds of `AlarmStorm` left 170 kB each. A reader that waits for the next pass keeps the desk alive, and the desk owned the list of those readers.
It happens only as the process ends, and shows only under `make sanitize`.

**It is open.** `experiments/heap/waiting-callers-go-with-their-pass.patch`, against `a913dfd5`, lets the running pass own that list, and ends the leak. It landed, and was taken out: GCC 12 then
warns of an uninitialised value in `AnswerCache::has`, which fails the strict build. It had been built only under the sanitizers.

**A wrong guess.** `AnswerCache` owns the callers of a load in the same way, and was cured first. The leak stayed. The patch has that cure too, since its cycle can also arise.
