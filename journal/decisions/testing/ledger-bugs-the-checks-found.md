# Ledger bugs that the checks found

> What did Spin and the simulator find?

Three, all in the cold start. Spin found two that break safety, and the simulator one that breaks liveness. The
simulator had passed 99,000 seeds with both safety bugs still in the code.

## 1. Ordinary ballots starved the cold ballot (simulator)

Seeds 375, 795 and 1454 of the first 3,000 never recovered. Too few seated boots were left for a quorum, but they did
not know it, and duelled through 130 to 270 rounds. Every new rival ballot pushed back one shared "not before" time,
also at the starting replicas, whose cold ballot was the only way out. The backoff stopped doubling after five rivals,
so the duel never left a gap.

Ordinary and cold ballots now have separate contests, and the backoff doubles until it reaches 2 s.

## 2. A stale cold ballot was accepted by disks lost in turn (Spin)

While designing, I saw that replicas could lose their disks one after another, each promise from a blank one, and never
be a majority at any instant. So phase 1 counted only boots heard before the ballot began. I had an argument that this
was enough, and that phase 2 could take any majority. It was wrong: it covered the ballots above the deciding one, and
forgot those below. Spin's first run, on three replicas and two cold ballots:

1. X promises ballot 2, and loses its disk.
2. X, Y and Z promise ballot 1. Y and Z then promise and accept ballot 2, which decides the slot.
3. X, having forgotten, accepts ballot 1. It learns the decision, which names its boot, and is enrolled.
4. Y may now lose its disk. It does, and accepts ballot 1. That is a majority for a second record.

Both phases now count only boots heard before the ballot began. They were all alive at one instant, and at that instant
a majority remembered.

## 3. Silence was judged at the wrong moment (Spin)

The code excused a replica if it was silent when phase 1 ended. The same instant matters here: one replica can promise
from a blank disk and recover, and then another fall silent, and the ballot has two bad witnesses though the center
never had two at once. I suspected this while writing the model, and Spin confirmed it within 62,000 states. A ballot
now excuses only the replicas that were silent when it began, and later silence starts a new ballot.

`tests/ledger/cold_race_test.cpp` holds the code to the fixes for 2 and 3. Writing it showed a smaller flaw: a cold
ballot in phase 2 stopped repeating its request once the survey lost its cold quorum, though it needs only majorities.

## What each check can see

One rule at a time was removed from the C++, and the tests run.

| Removed | Storm seeds failing, of 3,000 | Scripted tests failing | Spin, same rule |
|---|---|---|---|
| Sync before `accepted` | 80 | 2 | fails |
| Adopting an accepted record | 68 | 1 | fails |
| Every replica in a cold phase 1 | 4 | 6 | fails |
| Seats | 1 | 0 | fails |
| Known boots | 0 | 2 | fails |
| Sync before a cold promise | 0 | 0; one was then written | fails |
| A dead boot cannot take a seat | 0 | 1 | not modelled: it costs only time |

Random faults rarely line up two disk losses inside one ballot. The amnesia rules rest on Spin and the scripts.

Two rules were less needed than I thought:

- Known boots in phase 1 alone. With phase 2 guarded, three replicas and two ballots never decide two records without
  it. It does let a higher ballot offer a second record, which is the step that Paxos's proof forbids, so the model
  asserts that too and the rule stays.
- Syncing the log before reporting `enrolled`. Spin found nothing without it in 2 million states at two ballots, and a
  three-ballot search was stopped after 45 s. It stays in the code so that "caught up" survives a power cut, and is not
  among the model's removable rules.

## Making the model small

With counters for restarts and disk losses and a free choice of each ballot's kind, three ballots did not finish in a
minute. The counters only multiplied states, so faults are now unlimited. Ballots have no owners and there are no
channels: a request is a step that any replica may take at any time. Three ballots still needed plain crashes left out.

| Centers x replicas | Slots | Ordinary + cold ballots | Plain crashes | States |
|---|---|---|---|---|
| 1 x 3 | 2 | 1 + 1 | yes | 1.0 million |
| 1 x 3 | 1 | 0 + 2 | yes | 1.8 million |
| 1 x 3 | 2 | 2 + 1 | no | 1.0 million |
| 1 x 3 | 2 | 1 + 2 | no | 1.5 million |
| 1 x 5 | 1 | 1 + 1 | no | 9.0 million, run once |
| 2 x 3 | 1 | 1 + 1 | no | stopped after 70 s |

All 24 searches in `ctest` took about 40 s, two at a time, on a busy machine.

## A million seeds

Seeds 0 to 999,999 pass with all three fixes, in about 4 minutes on 8 busy cores.

An earlier run, of seeds 1,000,000 to 2,019,999, had one failure, which stands. Seed 1826036 drew a storm that came
within 2 s of the simulated 20 s grace. The test refuses to judge such a run, because a long cut could then break the
assumption. No promise had been broken by that point. The storm's length was random and had no cap.

The test was wrong there, not the ledger: it drew faults outside its own premise. A storm now ends before the step that
would take it within 2 s of the grace, and is then healed and judged like any other. The guard stays. Every seed that
passed the guard runs exactly as before. That seed no longer draws so long a storm, with or without the cap, so the cap
was tried with ten times the steps: all of 999 seeds reached it, and passed.
