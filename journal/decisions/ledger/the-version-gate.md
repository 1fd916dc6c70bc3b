# The version gate

> How does a protocol version take effect with nobody stopping, and what may a program do that lacks it?

**Partly superseded** by [handing over](handing-over.md): a program now speaks one version.

**Problem.** Peers refused any protocol number but their own, so every release had all utilities stop at one moment.
[docs/upgrades.md](../../../docs/upgrades.md) describes what replaced that. The options below were weighed on paper, unless a test is named.

## How the ledger knows what a replica supports

| Option | Verdict |
|---|---|
| A record for each center, like an approval | It needs an operator or a rule inside the center, and a way to take it back for a rollback. |
| What greetings say | Each replica has another view, and none survives a restart. |
| The seat | Chosen. Every start takes one anyway, so it costs no record, and a rollback withdraws the support by itself. |

Seats alone are not enough. A replica that has been stopped for its rollback, or whose new program crashes, still has a seat that says
yes. So one that is out of reach, or waits for a seat, holds the version back too. The price is that a dead machine
postpones an upgrade. Nothing is refused for that.

## When a version takes effect

The first plan was a record of its own, proposed when the last replica is seated. That can fall in the middle of a solve.

| What becomes of that solve | Verdict |
|---|---|
| The version is stored with the submission | The same submission must have the same digest when it is sent again. |
| The lowest version that anyone announces wins | A replica that wakes from a pause would throw away a solve under the new one. |
| The record names the first snapshot ID of the new version | IDs are the clients' choice, and a mistyped one is a billion too high. |
| It begins again | Right, but the largest study takes 26 of its 30 s, and would be refused. |
| It cannot happen, because a `published` record activates | Chosen. |

A replica has one snapshot in hand until it is decided, so at that moment the next has at most been announced. Such a one still begins
again, and loses only an announcement and the opening of its area. There is no further slot, and no question of who proposes. An idle
federation stays on the old version until its next solution, and `status` says so.

## What a program that does not fit may do

- **It must not look like a fork.** A chain is a hash of serialised records. An old program puts unknown fields last, so it could
  compute another chain for a new record. A center that had rolled back two replicas would then stop the whole federation. So a batch of entries ends at the
  first activation that the asker lacks.
- **One peer's word must not stop it.** That peer may have a stray disk. It stops on its own chain-checked log, or when those that it
  cannot talk to leave no quorum.
- **An old version on its own disk proves nothing.** A restored backup says 8 where the federation is at 9. So a program that
  has dropped 8 catches up first, and that is why `hello`, `fetch` and `entries` are frozen.
- **The disk must say so before it holds anything new.** An entry is reported before it is synced. To wait for the sync would split
  replicas with full disks from the rest. So the activation is committed at once as a row of its own, and commits are ordered.

## Found by the tests

- The storm with mixed programs found an entry that was written and never reported, when a replica that had been rolled back finished a cold
  ballot whose record activated the later version. It is now reported, after the event that stops the run.
- `archive` did not read the ledger on its first run, and so moved the files of a later version. It now refuses them.

**Cost.** Five bytes in each ledger message, and two in each seat.
