# A replaced machine was healthy without the last expired copy

`healthy-without-the-last-expired-copy`. A model tester of the services and the operator's tools found it.

**How it showed.** A machine was replaced while the only other archive with some expired detail was out of reach. It
was healthy at once, and replacing the next machine lost the detail.

**Cause.** Catching up passed over any spared blob, since no vote rests on one. But health also says that the next disk
may go.

**Fix.** The replica serves, but is healthy only once it has the blob or every sibling says that it lacks it. That
covers a silent sibling and a full disk too, as the repair of a running replica already did.

**Cost.** Beside a dead sibling that may have such a file, a new disk stays unhealthy until that sibling is back or
replaced.

**Test.** `tests/store/test_replacement_beside_an_absent_archive.py`.

**A race in the test.** It failed once because the third replica had not yet erased its copy, so the archive's was not the last. It now waits for that.

**Later leads of a model tester, followed in the code only.** None is changed.

- An emptied replica stayed unhealthy beside a dead sibling, for expired detail that nobody had. That is the cost above.
  Waiting only for siblings whose notes name the blob was weighed, and is unsafe: one that was down when the detail
  expired has the file and no note.
- A center that grows copies no expired detail, since a replica reads only the notes of its own index. One that grows from
  one replica thus keeps it in one archive, and is healthy. So is a center in which only one replica archives. Copying it
  would fill replicas without an archive past their limits. The first was [cured later](grown-center-copies-no-expired-detail.md).
- An emptied replica copies every expired file that it had spared, even if a majority hold it, since a sibling vouches only
  for blobs that a record names. That costs time before health, and loses nothing.
