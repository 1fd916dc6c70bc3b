# Which model a replay uses

> What if a center's files are changed, and then put back?

**Superseded** by [replay solved a model that had been taken back](../../bugs/commands/replay-solves-a-withdrawn-model.md).

`replay` named each center's newest model. Cutting one center's outage list on case118, running `up`, putting the list
back and running `up` again left it solving 189 outages of 240, with no word. The same content gives the same version,
so the list that was put back was the older model, and nothing could make it the newest again.

| Option | Why not |
|---|---|
| Loading a known model makes it the newest | My first choice. But `up` loads `model.m` at every start, so a restart would reorder `model_versions`, and a program that submits against the last entry would go back to an old model unnoticed. |
| Always use the folder's model | `submit --model other.m` followed by `replay` is documented to use `other.m`. |
| Warn, and add an option | The default would still be wrong. |

The store cannot tell "put back" from "a newer one came from elsewhere", but `up` can, since it loaded both. It now lists
in `nodes.json` the version that it loaded and those that it has replaced, and `replay` passes over a newest model only
if it is one of those. What remains: a replaced model that is loaded again with `submit --model` is passed over too,
until `up` loads it. `replay` says so whenever it passes one over.

The first option [has since replaced this](../../bugs/commands/replay-solves-a-withdrawn-model.md).
