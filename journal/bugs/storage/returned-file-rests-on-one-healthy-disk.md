# A file that came back rested on one healthy disk

`returned-file-rests-on-one-healthy-disk`. A model saw it in the simulator, while curing
[the same for archives](../backups/healthy-while-one-archive-has-the-history.md).

**How it showed.** Every replica lost a file and kept its rows. An old disk brought it back, and all were healthy before
any had copied it. That lasted 2 s, or for as long as the siblings could not copy.

**Cause.** `Regained` follows the lost blobs that records list. Damage is noted without a record, so this one was in no
list, and the old disk could not know that its copy was the only one.

**Fix.** Once the repair has heard from every replica that it lacks a file, `LostFiles` enters it in the newest record that
needs it. The old disk learns that before it serves. A replica that finds the file in its own archive is unhealthy from
that moment. And a start now also counts the copies of listed blobs that it holds itself, and those of models. Before, a
restart of the only holder made it healthy.

**Weighed.** A note with the digest would need no search of the records. But a sibling vouches only for a blob of a
named record, and one of 0.7.0 always will.

**Cost.** One pass over the records for each batch of such files and each start, 256 records every 10 ms. The solution of
that record now counts in `lost_solutions`. No message or stored form changed.

**What stays as it is.** A file that comes back before the search has reached its record is copied by the repair alone.

**Test.** `LostBlobs/BlobThatComesBack`.
