# Notes in the store

> Where do forecasts, withdrawn tokens and the audit log live, so that they are as safe as a submission?

## The problem

Each had a small replication scheme of its own, and each lacked the store's hardest part: the proof that a starting replica
has caught up. Model testers found the consequences, and the new tests showed all of them on the old program.

| What | Fault | Result |
|---|---|---|
| A forecast | One replica misses it, a second loses its disk and comes back, and the third stops. | A study used the earlier forecast. |
| A forecast | Every disk is replaced in turn, as the manual allows. | It was gone. |
| A withdrawal | One replica misses it, a second goes back to an old disk, and the third is silent. | A read or submit token counted again. |
| An audit entry | A power cut, or a restore. | It was written after the answer, never synced, and in no backup. |

## Options

Only the last was built.

| Option | Result |
|---|---|
| Read from all replicas | Right, but one dead machine stops every look-ahead, and every named token after a power cut. |
| Copy each at a start, before the replica counts | Three more proofs of catching up, each with its own need for the ledger's witness. |
| Blobs, named by a record | Retention, the archive, the scrub and backups would each need a rule for a blob that is replaced. |
| **A third kind of record, with its value inside** | Excuses, the log of changes, catching up and backups serve it unchanged. It has a table of its own, so nothing that looks after blobs reads it. |

A read of a note first reads a majority's logs to their ends. That call existed, but counted a sibling that was itself
starting with an empty disk. So a backup could also have been taken from a replica that had missed a write. It now counts
only siblings that have caught up.

A past forecast loses its value at each replica by that replica's clock, and keeps its version. A removal that spread
would let one wrong clock erase the center's forecasts.

## Tokens

The lists beside the keys stay, since a restore of all data folders must not bring a token back. For the same reason the
store has only the withdrawals: a center that is restored onto new machines has no named tokens, rather than last week's.

My first plan was to answer 200 as soon as the store had a withdrawal. That would have weakened the promise, because an
excused replica may be running behind a cut, and still takes the token. So 200 still means all replicas, and the 503 says
whether the store has it.

## The audit log

The answer to a successful call now waits for one more synced write among the siblings. The solve does not, since it
starts when the submission is accepted. A refusal is logged without waiting.

Two kinds of call cannot wait for a majority afterwards. The last approval ends the store's work under the old charter, so
an approval's entry is confirmed first, and completed later. `recover` and the calls for certificates are for a center
with no majority, so they wait a second at most, and the siblings copy their entries later.

The price is a row of about 300 bytes for each call, in the database that every start checks. In three alternating runs of four
centers on three busy cores, a submission's median answer took 7.8, 9.9 and 9.3 ms before, and 7.8, 11.6 and 12.5 ms after. The publish
latency was 117, 130 and 134 ms, and then 89, 144 and 151 ms, so any change in it is below that machine's noise.
