# Batches waited behind hard outages

> Large snapshots were late, though their hard outages were cut short

**Problem.** The closing check made hard outages two to three times as dear, and the two largest studies stopped publishing.
That should only have left some outages `undetermined`, since they are cut short before the deadline.

On a quiet machine of 32 AMD EPYC cores, three alternating runs of three snapshots each, by `tieline replay --period 0`:

| Study | `7dbb7d4`: slower of the later two, s | `76b30ef` | CPU time |
|---|---|---|--:|
| `stitched-62k` | 0.93, 0.92, 0.85 | 1.23, 1.11, 1.17 | 1.22× |
| `west-10k` | 0.94, 0.82, 0.83 | 1.69, 1.39, 1.47 | 1.72× |
| `europe-13k` | 3.48, 3.12, 2.89 | 5.01, 4.34, 4.30 | 1.45× |
| `strained-62k` | 2.05, 1.72, 1.76 | 5.06, 4.38, 4.49 | 2.26× |
| `faults-65k` | 21.1, 18.2, 18.6 | 4 of 9 snapshots published | 1.75× or more |
| `continent-250k` | 25.5, 24.0, 23.8; 8 of 9 published | None published | 1.47× or more |

**Cause.** A batch kept its place in the lead's window until its last hard outage had ended, and on a busy machine that window is two.
So when the hard outages were cut short, batches were left that had not begun, and the fast path cannot be cut short.

**Fix.** A batch gives up its place when its fast path ends. After half of the time, hard outages wait for a replica's batches.
On a crowded machine the searches stop up to a twentieth of the time sooner.

Single runs on another machine of that kind, with later savings in the search included. All snapshots published:

| Hard outages wait after | `faults-65k`: s; solved | `continent-250k`: s; solved |
|---|---|---|
| An eighth of the time | 27.7, 29.0; 39,835 | 29.1, 26.2; 19,918 |
| Half | 29.0, 29.3; 39,868 | 27.5, 25.8; 19,918 |
| Half, and the window grows as soon as a place is free | 28.6; 39,875 | Not run |
| The same, with 24 groups of hard outages at once in place of 8 | 28.0; 39,875 | Not run |

The third row was chosen. The three parts were not measured apart, nor against the same commit without them.

**Wrong guesses.** I thought that hard outages only took the CPU from the batches, and held them back early. But `faults-65k` leaves half of
the cores idle: half of its list is one center's, whose chains then began too late. More groups at once hardly helped either.
I first told siblings of a free place by a finished batch with no manifest. A fault test took that for a finished batch, so it has its own message.

Those single runs flattered it. Alternating with the release on a quiet machine, at `bc98298`:

| Study | `7dbb7d4` | Published | Seconds | `undetermined` |
|---|---|---|---|---|
| `continent-250k` | 19 to 29 s, 1 `undetermined` | 5 of 6 | 29.3 to 30.0 | 49 to 59 |
| `faults-65k` | 17 to 20 s, none | 4 of 6 | 28.8 to 29.5 | 36 to 54 |

**What remains.** Both studies run into the deadline. A profile of
`continent-250k` is flat, with hard outages at 243 of 405 CPU-s, so the cure is [fewer answers from distant areas](../../decisions/hard-outages/one-closing-check.md#what-it-costs).

**Test.** `BackPressure.NoBatchWaitsForTheHardOutagesOfAnother`. The other two parts have none.
