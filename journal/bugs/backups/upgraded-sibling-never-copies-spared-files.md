# A replica never copies what it heard of under 0.7.0

> Notes of spared files counted only as they arrived.

Bug `upgraded-sibling-never-copies-spared-files`, found by a model tester of the store.

**How it showed.** A replica of 0.7.0 joined a lone one whose detail had expired in its archive, and was then upgraded.
Both were healthy. The first machine was replaced, and the detail got 410. Likewise, a model whose record is lost stays
on the first replica of a rolling upgrade.

**Cause.** Release 0.7.0 stores [the notes](grown-center-copies-no-expired-detail.md) and ignores them. The newer program acts
on a note when it changes, and reads none at a start.

**Why not at each start.** That would bring back
[the detail of erased solutions](erased-solutions-detail-returns-for-good.md): a file's row looks the same whether it was
let go or never asked for.

**Fix.** `SparedNotes` replays the log once for each disk, before it catches up. A note adds its files, and a later erasure
takes them away again. What is left is wanted. The replay only adds: a file that was spared again after its erasure can
have the same note as before, so letting files go in the replay could lose one. The mark is in the store's head. No earlier
program runs on that disk again, so no rollback can spoil it. A disk whose notes are all heeded reads no log.

**What failed on the way.** The first version never ended. `Rows::scan` cut its keys by the length of the upper bound, which
no caller had noticed, and the next page began at the start.

**Tests.** `tests/store/spared_notes_test.cpp` puts a simulated disk into the state that 0.7.0 leaves. The scene above was
also run once with the real 0.7.0 and 0.8.0. After a stop of all, 0.8.0 still lacked the files, and this program copied them.
