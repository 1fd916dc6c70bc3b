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
