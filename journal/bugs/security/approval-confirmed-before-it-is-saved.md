# An approval was confirmed before the approving center had saved it

Found by CI on a busy machine, in `test_a_center_that_was_down_learns_of_the_new_authorities_of_all_others`.

**How it showed.** A center approved an amendment and was killed at once. It came back refusing the others' new certificates.

**Cause.** The call was answered as soon as the entry was in memory. Other centers' votes kept the approval, but
[trust in new authorities](down-center-locked-out-by-new-authorities.md) rests on the center's own disk.

**Fix.** The answer waits until the replica has synced the entry.

**Cost.** One sync. A replica that cannot write for 10 s answers 503, though the approval counts.

**Test.** `test_a_confirmed_approval_is_on_a_slow_disk_too` in `tests/node/test_authorities.py`.
