# Old disks in the history checker

> Why did 131 random faults miss a fork, and what catches it now?

The checker had put old disks back and had paused replicas, but never both at once, and never for as long as `grace_s`.
It kept to the docs' assumption in place of the brief's, so it passed a version that could lose confirmed data and fork.
This round it was extended from the brief and the user docs alone, by a model that read none of `src/`.

## The promises, listed afresh

| Promise | Rule | Was it checked before? |
|---|---|---|
| P1 to P5, as in the brief | The earlier rules | Yes |
| P6 beside silences of any length; no wait ends in a guess | `catches up`, and all earlier rules under the new faults | No |
| A replica that waits says for whom; health is 503 without a majority, and only with a cause | `true health` | No. Health was not recorded. |
| A confirmed model or submission is never lost | `never forgotten`, `one submission` | Only for one deadline after the submission |
| No fork arises within P6 | `one history`, `events`, `one outcome` | In part |
| The previous solution stays readable through restarts while all other centers are down | `stays readable` | No |
| Removal needs a majority | `never forgotten`, `reads back` | No fault set a limit. |
| An age is never understated; one wrong clock costs nothing | `age`, `publishes` | Not with a cut, a lost disk or a restart in mid-solve |
| Nobody proposes `published` after the deadline; no restart extends it | `in time`, `names the absent` | No. A restart was excused. |
| Verdicts, margins and last states agree at all centers | `identical`, `verdicts`, `nothing hidden` | Only the public list |
| `suspect_areas` names the culprit; `where_to_look` and `gave_way` stay at home | `true suspect`, `one outcome`, `own area only` | No |
| `islands` is true and identical | `equations`, `identical` | Yes, but no run had a study that splits. |
| A fork stops serving; an override warns first; keys retire; backups are whole; readers lock nobody out | None. They are in `tests/cluster`. | |

## Design

| Question | Choice | Why |
|---|---|---|
| Scripted or random? | Both: three drawn schedules, and a mayhem | A loss shows only if the copy is taken after a sibling went away, and the last holder falls silent before it returns. The schedules fix that order and draw the rest. |
| When is a lost disk caught up? | When its health is 200 | A client can see that. If the product says so too early, the faults go on to lose a second disk, and the loss shows. |
| How to see a lost submission? | Offer another content for old IDs, all the time | A center that has forgotten one serves every read correctly. |
| How to see a guess that did no harm? | `catches up`: the record shows a write that only silent replicas hold | It is judged only where that is certain. A paused sibling may have the write in its socket, and a flipped bit may cost nothing. |
| How to see a late proposal from outside? | One center's submission arrives after the deadline | A late event proves nothing, since a vote cast in time may decide later. |

## Against 0.3.0

It was run with the `end` row left off the outage lists, which that version refuses. Rules about its missing fields are left out.

| Fault | Settings | Broken |
|---|---|---|
| `old_disks_beside_silence`, twice | Default; silences of 107 and 126 s | `catches up` 737 times, from 61 s on; `latest` fell from 10 to 6; snapshot 8 was both published and refused; two contents confirmed; solutions gone for good |
| The three schedules, once each | `grace_s` 3 | `latest` fell from 11 to 5, and the same losses |
| `mistyped_retention` | | 410 for 619 of the final reads |
| `blackout` | | Published, though a submission came 2.8 s after the deadline |
| `restart_in_turn_while_alone` | | 174 reads were 503 |
| `kill_majority` | | Health was 200 in 31 probes of the lone replica |

## Against 0.4.0

All on one machine of 32 cores, which other work kept at a load of 25 to 55.

| Commit | Run | Calls | Result |
|---|---|--:|---|
| 27a87dd | Nine of the new faults, twice | 95,600 | Every promise kept |
| 8313143 | Five replicas; 15 faults of lost disks at three centers; three silences of 110 to 130 s | 173,900 | The same, but for two errors of the checker: see below |
| 8313143 | The strained study: 2,000 buses in 7 centers, with 3,583 collapses | 16,400 | **One breach** |
| Near 3fd4903 | All 41 faults, at four centers and at three; a study that splits into islands | 224,500 | Every promise kept, but for one error of the checker |
| 6cc1f3c | All 41 faults once, and five of them on the strained study, with 3,981 collapses | 209,900 | Every promise kept. 1,245 solutions were tested against the equations. |
| 6cc1f3c | Two silences of 118 and 131 s | 26,000 | Every promise kept |
| 58c685b | Lost disks and mayhem on the strained study, and on the one with islands | 59,300 | Every promise kept |

## What it found

| Finding | Outcome |
|---|---|
| On a strained study a center listed violations under an outage that had collapsed: 12 outages in 10 of 41 solutions, all with margins over 0.91. It needed no fault, only a study with near misses, which the synthetic ones lack. | Not seen since 9b6f34b, in 113 solutions, the first failing one among them |

## Wrong guesses

- Four of 21 snapshots of the strained study ended `diverged`, which looked like a breach. The central oracle found no
  solution for any of the four: the 2% drift had tipped them over. `--strained` now allows that.
- A refusal that named a running center as `unreachable` looked like the work of a clock that was an hour ahead. That
  center had been paused across the deadline, and the rule was wrong.
- A confirmed snapshot that "never got an outcome" was still overdue when the record ended, 1 s after a silence of two
  minutes. The clients now wait for such outcomes first.
- An ID that was mistyped at a dead center was never refused. Nobody had heard of it. That rule had been wrong all along.

## Left open

- A center that loses power with one machine dead should recover by itself where it can. The fault is drawn, but only its
  safety is judged: a client cannot tell whether a replica was excused at that instant.
- A collapse's last state is checked only for its share. In 3 of 9 samples that was 0, the base case, at margins up to 0.92.
