# `up` passed over changed files

`up-passes-over-changed-files`. A model tester of the clients found it.

**How it showed.** An edit of `model.m` just before an upgrade was not loaded if other centers were started first, with `--only`. Nor were files
that an operator put back to an earlier model, once anything else had been registered since the last `up`.

**Cause.** With no `last-up`, the files' times are compared with that of `nodes.json`, which every `up` wrote anew. And any change of the center's
list made every model that it ever had count as one that it had replaced meanwhile.

**Fix.** `nodes.json` keeps its time while it lists a center with no `last-up`. That note has the rank of the newest model in place of the list's
digest, and changed files are passed over only if their model has at least that rank, or is the one that they gave before. `up` no longer says
that it keeps a model if the files give that very one, so the line now means something.

**What that left.** [rollback-at-an-upgrade-is-passed-over](rollback-at-an-upgrade-is-passed-over.md).

**Cost.** `up` reads changed files itself, before the center does.

**Tests.** `tests/cli/test_up_and_down.py`. All failed without the fix.
