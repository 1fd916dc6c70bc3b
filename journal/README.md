# Journal

The journal says why Tieline is as it is. Its figures are those of the day on which an entry was written, and the
[manual](../README.md#documentation) has the current ones. Designs that lost are in [experiments/](../experiments).

- A [decision](decisions/README.md) gives the problem and how it was known, every option with its numbers, what failed,
  and the wrong guesses.
- A [bug](bugs/README.md) gives how it showed, its cause, the fix and its test.

Older entries use words that the code has since dropped. [Folders and names](decisions/testing/folders-and-names.md)
translates them.

## Adding an entry

Write `decisions/SUBJECT/NAME.md` or `bugs/SUBJECT/NAME.md`, and run `journal/index.py`. The index takes the entry's
title, and the question under it if there is one:

```markdown
# The boundary system

> Why merge neighbouring areas, and not factor it whole?
```

When a decision replaces an older one, keep the older entry. Under its question, add a paragraph that begins with
`**Superseded** by` or `**Partly superseded** by` and links to the new entry.

| Subject | Covers |
|---|---|
| `base-case` | The base case, islands, and the choice among several solutions |
| `fast-path` | Outages that are solved in batches, and their accuracy |
| `hard-outages` | Continuation, collapses, margins and verdicts |
| `controls` | Generators, DC lines, taps, shunts and schemes |
| `results` | What is stored of a solution, and how it is read back |
| `files` | Models, snapshots, lists of outages, and importers |
| `snapshots` | The protocol of a snapshot or a study, with its deadline and its refusal |
| `ledger` | Agreement between centers, membership and amendments |
| `storage` | Replication inside a center, and disks |
| `backups` | Backups, archives and restores |
| `network` | Connections and messages |
| `runtime` | Threads, memory, clocks and signals |
| `security` | Keys, tokens and privacy |
| `clients` | The HTTP API, alarms, the console and the Python client |
| `studies` | What-if, look-ahead and advisory studies |
| `commands` | The command line |
| `testing` | The tests, the oracles, and the repository itself |
