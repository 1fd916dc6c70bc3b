# A replica never copies what it heard of under 0.7.0

> Open. Notes of spared files count only as they arrive.

Found by a model tester of the store.

**How it showed.** A replica of 0.7.0 joined a lone one whose detail had expired in its archive, and was then upgraded.
Both were healthy. The first machine was replaced, and the detail got 410. Likewise, a model whose record is lost stays
on the first replica of a rolling upgrade.

**Cause.** Release 0.7.0 stores [the notes](grown-center-copies-no-expired-detail.md) and ignores them. The newer program acts
on a note when it changes, and reads none at a start.

**Weighed, but not built.** Reading the notes at each start would bring back
[the detail of erased solutions](erased-solutions-detail-returns-for-good.md): a file's row looks the same whether it was
let go or never asked for. A cure must replay the notes and the later erasures in the order of the log, once after each
run of 0.7.0. That needs a stored mark which survives a rollback correctly, and there was no time to test one.

**Test.** `tests/store/test_detail_after_growth.py`.
