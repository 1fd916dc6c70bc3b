# A renewal shuts out a replica that is still running

`renewal-shuts-out-a-running-replica`. No tester found it: the test that follows the joining guide failed once, in repeated runs of all tests on a loaded machine.

**How it showed.** Certificates were renewed, and the replicas restarted in turn. As the second came up, everyone refused the third, which was running with its old key and had
not had its turn. `up` waited for it in vain. With the renewal repeated 25 times, 14 of 20 runs met it.

**Wrong guesses.** `up` reported only timeouts, so I first looked for a hang, and then for a fenced process. Health takes just as long as `up` waits when no majority answers.

**Cause.** Once a majority has its new certificates, a start retires the old keys of siblings that are not connected. Since a sibling must be vouched for, the first call to it is only
a knock, and the next comes 200 ms later. A start can be over before that.

**Fix.** Only a sibling whose port refuses is absent at once. Any other has 10 s to connect.

**Cost.** The old key of a silent machine lasts 10 s longer after a renewal. `retire` is as quick as before.

**Test.** `tests/node/test_keys_and_tokens.py`, which failed without the fix.
