# `up` undoes a rollback that was made over HTTP

`up-undoes-a-rollback-over-http`. Open. It is what remains of `restart-undoes-a-rollback`, which a model tester of the clients found:
see [the fix](restart-puts-a-replaced-model-back.md).

**How it shows.** At the last `up` the center's versions are B, A, and its folder holds A. A program writes B into the folder, registers it over HTTP, and
rolls back by registering A from elsewhere. The next `up` puts B in force, and says so.

**Cause.** `up` sees changed files and an unchanged list. It sees just the same when an operator has put B's files back for `up` to load, as the
[operations page](../docs/operations.md) allows.

**Considered, and not built.** If `up` never loaded a version that the center has, that operator's rollback would fail instead. A note by the Python
client would miss every other program. A cure needs `/v1/status` to show something that each registration moves, such as the highest rank, for `last-up` to
keep. That changes the store's listing, the desk and the API, which was judged too much just before a release.

**Test.** `tests/bugs/test_up_undoes_a_rollback_over_http.py`, expected to fail.
