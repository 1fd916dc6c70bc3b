# A scrape of /metrics tore a solution

`metrics-scrape-gives-torn-solution`. A model tester of the clients and files found it.

**How it showed.** A replica served a solution with the measurement time of the one before, and a heap address for a
model version.

**Cause.** The record that the HTTP thread copied while it was being replaced went into the cache that all readers
share.

**Fix.** That of [the crash](metrics-scrape-crashes-replica.md).

**Test.** The same two. The first script then read 519 solutions alike.
