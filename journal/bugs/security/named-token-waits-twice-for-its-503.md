# A named token waited twice for its 503

`named-token-waits-twice-for-its-503`. A model tester of the services and the operator's tools found it.

**How it showed.** With both siblings paused, overlapping calls were turned away after up to 4 s, and not 2.

**Cause.** A call waited out the open question to the siblings, and then its own.

**Fix.** The next question goes out after at most 55 ms, even if the last is open.

**Weighed.** Failing the later calls with the earlier question would turn them away just as the siblings return.

**Test.** `tests/api/test_named_tokens_without_a_majority.py`.
