# "Nothing is lost" needs proof

> When may a backup replica say that it has everything?

**The problem.** It said so whenever a list of three worries was empty. Testers found five things that the list lacked.

**The argument that replaced it.** A write is confirmed without a replica only after the ledger has excused that, and a seal only
counts once the ledger names it. So a replica knows of everything if its ledger is up to date, it has caught up, and it is not
excused. It then has to hold what it knows of: each model, solution and file, its archive, and each token that a note names. Any
ailment of its store spoils the proof too, so that a new kind of ailment is covered without a new worry.

| To know that the ledger is up to date | Why not, or why |
|---|---|
| Decide an empty record | It is exact, but a read token could then grow the ledger. |
| Ask the center's majority | The primary site is gone when it matters. |
| **A roll call of a quorum of seated boots** | It uses a message that was there, and needs just what the takeover will need. A record that is in flight may be missed, which the takeover's `after_slot` covers. |

**Cost.** An assessment sends a message to every replica, and concurrent calls share them. It takes 3 s to fail. Standbys poll every second,
so they get no assessment.
