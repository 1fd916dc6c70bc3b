# The last record of 0.9.0

> With delegates, takeovers, an upgrade, acknowledgements and shared studies in it, does a record under faults fit the promises?

The seeds are named here before any is run, and each runs once.

| Seed | Scene |
|---|---|
| 9101 | Lost routes among faults of any kind |
| 9102 | The same with two hubs |
| 9103 | Three takeovers |
| 9104 | The upgrade from 0.8.0 |
| 9105 | Minorities on slow links |
| 9106 | 36 members with delegates and two hubs |
| 9107 | The same without hubs |
| 9108 | The unchanged checker of 0.8.0 |
| 9109 | The same with two hubs |
