# After a restore, `up` put an outdated model over the newest

Bug `up-after-a-restore-puts-an-old-model-back`, found by a model tester of the operator's tools.

**How it showed.** A backup had model A. Then B was loaded from every machine, and C from one. After a restore, that machine's `up` loaded C again, and the next machine's put B over it.

**Cause.** Unchanged files whose model the center lacked were registered as new ones.

**Fix.** `last-up` also keeps the rank of the folder's own model. Such files are passed over if the center's newest model ranks as high, and are otherwise registered at their old rank.
So the order in which the machines run `up` does not matter.

**What was guessed wrongly.** Merely keeping a center's model that is later than the note, as the tester proposed, would leave B in force when B's machine goes first. Always registering at the old
rank made `up` fail where B's outage list is the beginning of C's, and so looks cut off.

**What is left.** A note without that rank counts as before, until the first `up` of this version has rewritten it.

**Cost.** `up` reads the folder's model at every call.

**Test.** `tests/cli/test_up_and_down.py`. The two cases in which the newest goes first failed without the fix.
