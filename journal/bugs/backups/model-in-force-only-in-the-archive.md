# The model in force lived only in the archive

`model-in-force-only-in-the-archive`. A model tester of the operator's tools found it.

**How it showed.** Each replica of a center had once been given a new data folder. With the archives unmounted, no
submission was taken, and the latest solution gave 503.

**Cause.** A blob found in the archive counted as held, and was never copied back. `restore` left it out likewise.

**Fix.** A model, or a blob that several snapshots share, is stored in the data folder whenever it is read from the
archive, and `restore` puts it back. Every start reads the models and the newest snapshots, so existing folders mend themselves.

**Cost.** The roster of an old outage list may return to the data folder between two runs of `archive`.

**Test.** `test_a_new_disk_keeps_the_model_and_roster_beside_its_archive`.
