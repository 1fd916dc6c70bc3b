# A replica that was told to stop restarted itself

Bug `damage-undoes-a-stop`, a lead of a model tester of the core, which a model helper reproduced.

**How it showed.** SIGTERM came, and a read of the database failed before the process had ended. It began a new run, and served on.

**Cause.** The [restart](../storage/damaged-row-stops-a-running-replica.md) replaces the program, which forgets a signal that has been caught.

**Fix.** That a signal has come is kept for the life of the process. The restart looks before and after its pause, and exits with
code 0 instead. The next start sets a damaged database aside. It costs nothing.

**Test.** `tests/node/test_stops_and_restarts.py`, in which a preloaded library raises the signal in the read that fails.
