# `up` undoes a rollback that was made over HTTP

`up-undoes-a-rollback-over-http`. It is what remained of `restart-undoes-a-rollback`, which a model tester of the clients found:
see [the fix](restart-puts-a-replaced-model-back.md).

**How it showed.** At the last `up` the center's versions are B, A, and its folder holds A. A program writes B into the folder, registers it over HTTP, and
rolls back by registering A from elsewhere. The next `up` puts B in force, and says so.

**Cause.** `up` sees changed files and an unchanged list. It sees just the same when an operator has put B's files back for `up` to load, as the
[operations page](../../../docs/operations.md) allows.

**Fix.** `GET /v1/models/ranks` shows the rank of each model's last registration, and `last-up` notes the highest. If the changed files' model has
at least that rank, it has been in force since, and `up` keeps the newest and says so. It makes no difference who registered it.

**Rejected.** If `up` never loaded a version that the center has, that operator's rollback would fail instead. So would it with one count for
all models, once a program had repeated the newest. A note by the Python client would miss every other program.

**Cost.** `up` makes one more call for each center, and reads changed files itself more often.

**Tests.** `tests/cli/test_up_and_down.py`. The first failed without the fix. The second guards the operator's rollback.
