# A new disk behind a symbolic link counted as a move

Bug `new-disk-behind-a-link-counts-as-a-move`, a lead of a model tester of the core, which a model helper reproduced.

**How it showed.** `data_dir` was a link, and the operator pointed it at a new disk while a sibling was down. The replica waited for that
sibling, since it "last ran on another machine or in another folder".

**Cause.** The [host's fingerprint](replaced-machine-serves-an-old-latest.md) held the data folder's path with its links followed.

**Fix.** It holds the path as the setting names it. Changing a link is then like mounting a disk there. Links on the way to the
settings' folder are still followed, so it does not matter how `--config` is spelt.

**Cost.** To replace the link in the setting by its target is now a move, as any other change of `data_dir` is.

**Test.** `tests/store/test_moved_replicas.py`.
