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

**Fix.** The running pass owns that list. That landed once and was taken out, since GCC 12 then warned of an uninitialised value in `AnswerCache::has`, which fails the strict build.
It had been built only under the sanitizers. `has` now searches the few loads in order, which gives no warning. The sanitizers have not been run on this form.

**A wrong guess.** `AnswerCache` owned the callers of a load in the same way, and was cured first. The leak stayed. It keeps that cure, since its cycle can also arise.

**Test.** `tests/node/answers_test.cpp` for the cache, and `AlarmStorm` under `make sanitize` for the desk.
