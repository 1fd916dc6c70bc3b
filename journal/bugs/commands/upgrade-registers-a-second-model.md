# An upgrade gave a center a second model

A model tester of the operator's tools found `upgrade-registers-a-second-model`. A center on 0.3.0 had a DC line in its model.
After `down`, the upgrade and `up` it had two models, so its exporter, which named none, got 400 and nothing was published.

**Cause.** `up` registered the folder's files at every start, and counted on getting the same version. But a version is the
digest of what the reader makes of the files, and every mended reader moves some: DC lines, the default outage list, Octave's
block comments, iron losses.

**Fix.** `up` notes the digest of the files' bytes and their version in `last-up`, and registers them only if the center has
no model, has lost that version, or the bytes have changed. It says when that makes a further model. Where there is no note, as
after an upgrade or on a newly packed machine, it leaves the center's models alone and says so, unless the files are newer than
the `nodes.json` of an earlier `up`. The changelog now says that every model that 0.3.0 registered keeps fixed DC injections.

**Rejected.** Keeping the old readers, to recognise the old version: that needs one for every release. Keeping the note in
`nodes.json`: an `up` that fails at one center writes none, and the other centers' next edits would be passed over.

**Cost.** One `/v1/status` for each center at an `up`, which no longer sends the model. A file that is changed during the very
upgrade, and given an old date, needs `submit --model`.

**Test.** `tests/cli/test_up_and_down.py`.
