# What only the archives had saved was never copied again

`solutions-that-only-archives-saved-are-never-copied`. A model tester of the operator's tools found it.

**How it showed.** After a restore from older backups, the solutions between were served from the archives. Replacing
those in turn lost them, and `status` said nothing.

**Cause.** Their records were only in the archives' rows. With no record, nothing wanted their blobs or looked at them
again.

**Fix.** A replica that finds a lost solution's seal, or a lost model, reads its record from the archive and learns it
like a sibling's. One whose record cannot be had stays under review, so its later loss is reported. An incomplete backup
now takes unnamed blobs from the archive too.

**Tried or weighed.** Merging the records in `restore` would have missed archives that are mounted later, and centers
that 0.7.0 has restored already.

**Test.** `tests/cli/test_restores.py`.
