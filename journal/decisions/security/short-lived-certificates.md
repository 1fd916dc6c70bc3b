# Short-lived certificates

> How can a retired key end for a browser, or for a replica that never hears of the retirement?

Neither gets any news, so only time can end the key for them. The question is who keeps the honest keys alive meanwhile.
Only the last option was built.

| Who extends | Why not, or at what price |
|---|---|
| Each replica, with the authority's key or a delegated one | A stolen machine extends itself for ever. |
| Any sibling, from a stock that was signed in advance | It needs no key online and could be the default, and it would bound what browsers trust. But a sibling that missed the retirement goes on extending, and a replica that outlives its siblings loses HTTPS just when its operator needs `recover`. |
| All siblings together | One dead machine then stops the center. To a replica, that looks the same as a retirement which it missed. |
| **The operator's machine, which has the authority's key** | Both cases end within one lifetime. The center stops if that machine is away for a lifetime. |

That price is why it is not the default. Today a center's authority may lie in a safe, and one center's forgotten
service would stop every snapshot. So both known issues stay open for a center that does not choose this, and for one
that does they last a lifetime, not an instant.

An extension keeps the key and the start, and moves only the end. The newest start still decides which key is retired,
so replicas and clients needed no new rule for that, and no connection is made anew. Extensions travel as certificates
always have. TLS looks at the dates only in a handshake, so replicas also end open connections once the latest
extension that they know has lapsed.

Two traps showed while designing it. Sending extensions through the call that `retire` uses would shut out every running
replica between `renew` and its restart, since the folder then has newer keys. So a replica takes only an extension of
the key that it runs with. And an extension that overlaps `retire` could write the stolen key's certificate back, so
both take a lock.

No certificate can be issued while a new authority awaits approval, which may take longer than a lifetime. `renew
--authority` therefore refuses until the center has gone back to ordinary certificates.

## A second look at the default

A default must let a replica come back after weeks, and must keep the manual's steps working. Both designs below were only reasoned through.

**The built one as the default** fails both. The manual keeps the authority's key off the replicas' machines, and asks for no service
there. A center that is founded by it would lapse after one lifetime, and stop every member's snapshots. A replica that was off for
longer has no valid certificate, and needs a file copied to it.

**Short lives for HTTPS alone** comes closest. The peer certificate would stay long-lived but name no host, so no lapse could stop the
federation. Each replica would hold its own HTTPS certificates for two years ahead, each encrypted under a key that only its siblings
can derive, and they would release one at a time to a key that is not retired. That needs no service, and no new step after `renew`,
`retire` or `place`. It would cut what a browser trusts from two years to one lifetime. But a stolen machine is exactly a replica that
reaches no sibling, so an honest one in that state would lose HTTPS too. That is the first machine of a center that is installed some
days after it was packed, and the last survivor of a long outage. Its health check, its metrics and its console are what the operator
then needs. It also does nothing for a replica that has missed the retirement.

That replica has the same trouble. Cut off together with the thief, it gets the very bytes that it would get beside an honest sibling,
with the third machine dead and the wide-area link down. Any rule that ends the first connection ends the second. That center could then
neither confirm a submission nor refuse a snapshot, though it has lost only a minority.

So ending a key without news always ends an honest key without news as well. A center can choose that price, and a default cannot.
Both known issues stay open.
