# `watch` skipped outcomes after every center was restored

`watch-skips-outcomes-after-a-restore`, a lead of a model tester of the clients.

**How it showed.** Snapshots 1 to 4 were published, every center went back to a backup from after 1, and 11 to 20 were published. `watch` printed
1 to 4 and 13 to 20, and the Python client's `events` went on with 13.

**Cause.** An event's ID is its place in the ledger. A replica [refuses one beyond its ledger](client-leads.md), but takes it again once the new
history has grown past it. Only the client knows what that place held before.

**Fix.** Both clients resume one event early, and compare its ID, snapshot and state with the last that they gave. On a difference `watch` exits
with 1, and `events` raises `Refused`. While it waits, `watch` repeats the present cause every minute, so the shorter ledger is named.

**Guessed wrongly.** That one center's restore is enough. It learns the ledger from the others, and nothing is skipped.

**Dropped on paper.** The ledger's chain in each ID would let the replica tell, for any client. But programs take IDs for numbers.

**What is left.** The loss of every disk is beyond what the promises assume, and the guide says to begin anew after it. A client that has had no event
yet, or is given a stored ID, has nothing to compare. Nor is it noticed if the new history has the same outcome of the same snapshot in that very place.

**Cost.** One more event on each resumed stream.

**Test.** `tests/api/test_events_after_a_restore.py`. Both cases in which every center goes back failed without the fix.
