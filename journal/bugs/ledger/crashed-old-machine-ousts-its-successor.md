# A replaced machine that systemd starts again ousts its successor

`crashed-old-machine-ousts-its-successor`. It was a model tester's lead on the store, which a model helper reproduced.

**How it shows.** A machine is cut off and replaced. Its process is killed, and started again as systemd would. When its link returns, it takes the seat, and the new machine exits with code 2.
The old one counts as an old disk that has moved, so nothing is lost. The center has one sound replica less until the new one is started by hand.

**Cause.** A new process has no [lineage](wiped-old-machine-ousts-its-successor.md), and cannot tell a service manager's start from an operator's, who may want the old machine back.

**Cured first.** Two ways to this end needed no crash. A replica whose disk stayed unreadable exited with code 1; it now [keeps restarting in its process](../storage/self-restart-trips-over-the-running-rm.md).
And one that had restarted 4,096 times without a seat forgot its whole lineage; it now forgets only the boots in the middle. Should one of those prove to hold the seat, it exits with code 2.
`test_it_exits_though_it_has_restarted_for_hours` failed without that.

**Dropped on paper.** The lineage could lie in a `RuntimeDirectory` that systemd keeps over restarts. Then a service that retries while an operator runs the replica by hand, or
while a spare stands in for a time, would exit for good at its first sound start. A reboot would still forget it. A start that waits while the holder of the seat answers would be a cure, but
changes how every replica joins the ledger.

**Fix.** The disk keeps the slot in which one of its runs last took the seat, and the greeting carries it. A peer refuses a caller if
its ledger has a later holder, and that holder is on the line. It sends the holder the caller's boot ID, and after the echo it tells the caller to exit.

- The judge is the peer, at the greeting. A peer has one connection for each replica, so a caller that is let in has already cut the holder off, and
  cannot then hear whether it answers.
- An open connection is no proof of life. A machine that lost its power and starts on an older disk would be turned away by its own ghost, for good, since
  systemd does not retry code 2. Nor is a recent message, which may have lain in a buffer. Hence the echo.
- The seat in the caller's own log would not do as its claim. A machine that has exited once has learnt its successor's record, and would oust it at the next reboot.
- A start with no claim, or with the present seat, is not delayed. So ordinary restarts and replacements are as they were.

An old machine that was also emptied needed [one more step](emptied-old-machine-ousts-its-successor.md).

**Tests.** `tests/cluster/test_replaced_machine.py`, which was an expected failure, and `Incumbent.*` in `tests/ledger`.
