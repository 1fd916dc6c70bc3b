# A replaced machine that systemd starts again ousts its successor

`crashed-old-machine-ousts-its-successor`. Open. It was a model tester's lead on the store, which a model helper reproduced.

**How it shows.** A machine is cut off and replaced. Its process is killed, and started again as systemd would. When its link returns, it takes the seat, and the new machine exits with code 2.
The old one counts as an old disk that has moved, so nothing is lost. The center has one sound replica less until the new one is started by hand.

**Cause.** A new process has no [lineage](wiped-old-machine-ousts-its-successor.md), and cannot tell a service manager's start from an operator's, who may want the old machine back.

**What is cured.** Two ways to this end needed no crash. A replica whose disk stayed unreadable exited with code 1; it now [keeps restarting in its process](self-restart-trips-over-the-running-rm.md).
And one that had restarted 4,096 times without a seat forgot its whole lineage; it now forgets only the boots in the middle. Should one of those prove to hold the seat, it exits with code 2.
`test_it_exits_though_it_has_restarted_for_hours` failed without that.

**Dropped on paper.** The lineage could lie in a `RuntimeDirectory` that systemd keeps over restarts. Then a service that retries while an operator runs the replica by hand, or
while a spare stands in for a time, would exit for good at its first sound start. A reboot would still forget it. A start that waits while the holder of the seat answers would be a cure, but
changes how every replica joins the ledger.

**Test.** `tests/bugs/test_crashed_old_machine_ousts_its_successor.py`, expected to fail.
