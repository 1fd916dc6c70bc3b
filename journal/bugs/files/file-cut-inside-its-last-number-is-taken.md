# A file cut inside its last number was taken

`file-cut-inside-its-last-number-is-taken`, from the list of known bugs, where a model's reading of the documents put it.

**How it showed.** `Tower 40,branch,12` cut to `branch,1` studied the wrong branch, and `pd,150` cut to `pd,15` the wrong
load. Only a note on standard error told of it.

**Cause.** Typed files also lack a last line end, so the readers took all such files.

**Fix.** Only what is ambiguous is refused, with the advice to end the line:

| Last cell | Refused if |
|---|---|
| An element | The model has one of that kind whose number begins so. In a list whose ids all end with their element's number, the id settles it |
| An id | It begins another id, or returns to an outage further up, as `c10` cut to `c1` does |
| A study's value | It is neither a status nor infinite |

Refusing every file without a last line end would have been simpler, and would have refused typed files that can mean only one
thing. The notes are gone. A model that a center has already is still taken again, so `up` works after an upgrade.

**What has no cure.** A clean cut between rows, or before a case's optional last table, is byte for byte a valid file: any reader
that refuses it refuses the same bytes when they are meant. Only an `end` row tells them apart. A center's snapshots must have
one, and a later list or model is compared with the one in force. For studies and first models, `docs/formats.md` states the limit.

**Cost.** A typed study's snapshot that ends in a load needs its line end.

**Tests.** `tests/grid/test_model_files.py`, `Outages.ALastCellThatCouldBeTheBeginningOfAnotherNeedsALineEnd`,
`Snapshot.AStudysLastNumberNeedsALineEndIfItCouldGoOn`.
