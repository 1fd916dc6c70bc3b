# A SIGTERM was lost at an amendment

Bug `sigterm-lost-at-an-amendment`, found by a model tester of the core.

**How it showed.** A replica that got SIGTERM while it saved a new charter began its next run, and ran on.

**Cause.** Asio had queued the signal, and dropped it with the `signal_set`.

**Fix.** The handler writes to an eventfd. A run that ends first restores the default action and then reads that, so no moment is left uncovered.

**Cost.** None.

**Test.** `tests/node/test_stops_and_restarts.py` raises the signal inside the rename.
