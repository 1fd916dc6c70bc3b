# A scrape of /metrics crashed the replica

`metrics-scrape-crashes-replica`. Model testers of the clients and files, and of the design, found it.

**How it showed.** With no fault, a replica that was scraped while snapshots were published died of SIGSEGV within 15 s.

**Cause.** The route ran on the HTTP thread, so that it would answer while the protocol thread was stuck. It later came
to ask the desk for the newest solution, and so copied the ledger's entry and changed the caches with no lock.

**Fix.** No route can run anywhere but on the protocol thread: the switch is gone. The runtime stops the process if
another thread sets a timer, starts a computation or draws a random number. A scrape now also checks health, so
`tieline_ready` is 0 in a partition, and `TielineNoMajority` can fire.

**Cost.** A stuck replica no longer answers a scrape, which Prometheus shows as `up == 0`. That is truer than the
`ready` of 1 that it gave. A scrape costs a round trip to the siblings, and waits up to 2 s in a partition. I thought of
keeping the verdicts' text under a lock instead, but every replica would then load every solution, scraped or not.

**Test.** `ServerTest.AScrapeAsksTheDeskOnTheProtocolThreadAndTellsItsHealth` and `ThreadedRuntimeDeathTest.*`. The
first script then ran 140,633 scrapes over 1,696 snapshots.
