# Journal

The journal says why Tieline is as it is. Its figures are those of the day on which an entry was written, and the
[manual](../README.md#documentation) has the current ones. Designs that lost are in [experiments/](../experiments).

- A [decision](decisions/README.md) gives the problem and how it was known, every option with its numbers, what failed,
  and the wrong guesses.
- A [bug](bugs/README.md) gives how it showed, its cause, the fix and its test.

Older entries use words that the code has since dropped. [Folders and names](decisions/testing/folders-and-names.md)
translates them.

## Twenty decisions to read first

| | Decision | What it settles |
|---|---|---|
| Solving | [The boundary system](decisions/base-case/boundary-system.md) | How the areas' equivalents are joined |
| | [Area factors and equivalents](decisions/base-case/area-factors-and-equivalents.md) | The one factorisation that everything uses |
| | [Five signs for the upper branch](decisions/base-case/five-signs-for-the-upper-branch.md) | Which root counts as a solution |
| | [Outages as corrections](decisions/fast-path/outages-as-corrections.md) | How thousands of outages share those factors |
| | [Owner first, or lockstep](decisions/fast-path/owner-first-or-lockstep.md) | Why most outages need one exchange |
| | [A proof in place of a sweep](decisions/fast-path/a-proof-in-place-of-a-sweep.md) | How a distant area checks an outage cheaply |
| | [Guards at any size](decisions/fast-path/guards-at-any-size.md) | Why size never switches a check off |
| | [One closing check](decisions/hard-outages/one-closing-check.md) | What a hard outage's verdict rests on |
| | [The owner decides alone](decisions/hard-outages/the-owner-decides-alone.md) | Which exchanges a hard outage does without |
| Agreeing | [One kind of call](decisions/snapshots/one-kind-of-call-for-a-snapshot.md) | How a snapshot survives a failed replica |
| | [Overload that fed itself](decisions/snapshots/overload-that-fed-itself.md) | Why suspicion never adds work |
| | [Ballots without a leader](decisions/ledger/ledger-ballots-without-a-leader.md) | How an outcome is decided |
| | [No wait ends in a guess](decisions/ledger/no-wait-ends-in-a-guess.md) | When a replica may count again |
| | [Handing over](decisions/ledger/handing-over.md) | How upgrades work with one protocol in each program |
| Storing | [Reading without a replay](decisions/results/reading-without-a-replay.md) | What is kept of an outage, and how it is read |
| | [Data of a released version](decisions/results/data-of-a-released-version.md) | How old solutions stay the same |
| Checking | [Auditing what crosses](decisions/security/auditing-what-crosses.md) | How a leak between centers would show |
| | [An oracle from limit to limit](decisions/testing/an-oracle-from-limit-to-limit.md) | Who judges the verdicts |
| | [One simulator](decisions/testing/one-simulator-for-the-whole-system.md) | How faults are replayed from a seed |
| | [Where the time goes](decisions/testing/where-the-time-goes.md) | How far the main job is from the hardware's limit |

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
