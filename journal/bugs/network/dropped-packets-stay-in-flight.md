# Packets that the machine's own queue dropped stayed in flight for ever

Bug `dropped-packets-stay-in-flight`, found by a model helper in the search for
[the flood on a slow link](../ledger/ledger-fetches-flood-a-slow-link.md).

**How it showed.** In about one start of 40 on 0.27 Mbit/s, an empty replica polled its siblings and never became healthy. Its survey
never left, and its routes were never measured.

**Cause.** The bytes in flight were those sent, less those resent and acknowledged. Linux counts a packet as sent before the
machine's own queue refuses it, and does not count its next try as resent. So each such drop stayed in flight for the life
of the connection. The uplink then looked full and sent nothing over 8 kB to any far peer, and no ping went out. A long reply
also looked as if it were still leaving, so the store never repeated one that was lost.

**Fix.** The bytes in flight are the socket's queue, less what is unsent.

**Cost.** One more system call for each reading of a connection with two segments or more under way.

**Also.** A connection that became near while it waited for the uplink kept its last pace. It no longer gets one.

**Test.** `tests/node/test_links.py`.
