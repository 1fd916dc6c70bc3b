# Proxies, name servers and file limits around the HTTP service

> What do proxies, slow name servers and a low limit on files ask of the HTTP service?

Model testers put the replicas where real ones stand, and found six ways in which a healthy center could not be used. None gave a wrong answer,
but for a false 507. Each test below failed on 0.6.0.

| Problem | Chosen | Not chosen |
|---|---|---|
| A proxy's 502 or 504 ended a command, with two siblings unasked | Both count as no answer, so a replica's own words still outrank them in the message | Any 5xx: a replica's 500 is about stored data, and should be seen |
| Behind nginx, `watch` printed nothing | Streams send `X-Accel-Buffering: no` | Padding to fill a buffer of unknown size |
| With a limit of 1,024 files, 1,100 idle connections left none for the disk, and a submission got 507 | The replica keeps 256 and two for each peer. The limits on connections and on each kind of call shrink in proportion to the rest, so an idle connection can still always make way. Below a sixteenth the start is refused | Refusing to start under the full 2,600: `ulimit -n 1024` is common, and ample for a control room. Shrinking the connections alone: streams could then take all places |
| With the first name server dead, a lookup takes 5 s, and libcurl counted that in limits of 2 to 5 s | The commands look each name up once, for as long as the resolver takes, and hand libcurl the addresses. They ask again only when nothing answers there, at most once a minute | Longer limits: they are what leaves a paused replica soon |
| HTTP listened at the first address of its name, and exited if that one was stale | It binds every address of the name that the machine has | All of the machine's addresses, as for peers: that would open the service on networks that the settings do not name |
| A charter of 300 centers passed the 256 KiB of an approval | 4 MiB, which holds 2,500 centers that all change their authority | |

The tests are `tests/cluster/test_proxies.py`, `test_host_names.py`, `test_idle_clients_leave_a_replica_the_files_that_it_needs` and
`ServerTest.TheCharterOfAThousandCenters*`. No real nginx was run for them, and no amendment of that size went through a ledger.
