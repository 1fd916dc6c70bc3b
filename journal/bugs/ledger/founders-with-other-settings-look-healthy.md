# Founders with different charters looked healthy

A model tester of the operator's tools found `founders-with-other-settings-look-healthy`. One center merged the cards itself and
forgot `--slack reference`. All replicas were healthy, and every snapshot was `late`, naming a center that had submitted.

**Cause.** A replica checks its charter against the ledger's, and the ledger has none until the first amendment. Nothing compared
the lists of centers or replicas either. On the program before the fix, a center whose file lacked a center, or a replica, also
connected and became healthy, while it counted other quorums than its peers. I did not go on to drive that to a fork.

**Fix.** Under revision 0 a greeting carries the four settings and a digest of the members with their numbers of replicas. A replica
refuses a peer whose terms differ, and both ends name the first difference in health, `status` and the log. A quorum is then made
only of replicas that agree on what a quorum is. Later revisions are not compared: there the ledger mends a wrong file, and needs
the connection to do so.

**Rejected.** The digest of the whole file. A comment or a line end would part two centers, and so would another route to the
same peer. It would also not say what differs.

**Cost.** About 130 bytes in a greeting. Settings can no longer be changed by editing the file and restarting in turn, which the guide forbade.

**Test.** `tests/ledger/test_amendments.py`.
