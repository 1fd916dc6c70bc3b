# One simulator for the whole system

> What did all faults at once find, and what do they miss?

The ledger and the store each had a seeded test with every disk fault. The one that ran them together, with the round
code and the solver, had 60 seeds of each of three mixes. It had no old or damaged disk, no crash between writes, no
rival submission and no new model, and it lost disks only when nothing else went wrong. `WholeSystem` has all of them at
once. A seed costs about 50 ms on a busy machine.

## What it found

| Bug | How it showed | Fix |
|---|---|---|
| A base result has a protobuf map, which is written in an order that changes from run to run. Its bytes go into the saved results and the base's digest. Two replicas could therefore seal one attempt under different digests, and no seed was sure to replay. | The first test of replay ever run on the whole system: of six seeds, three gave other counts of rare paths when run again. | Deterministic serialization, in d7d179f |

No answer was wrong because of it, since the ledger names one seal and the others are erased.

### A million seeds

They took about 4 minutes on 200 cores, at 5849a8f. Eight failed, all with "has no outcome": 189389, 249041, 392609,
536320, 605694, 740129, 788025 and 908276. Each has two centers, and both got two rival submissions of one ID that reached
no majority. The docs said that such an ID ends `incomplete`, but that takes a deadline, and a deadline begins with a
confirmed submission somewhere. Clients that go on trying are told `unavailable` for ever. Later snapshots published.

[an-id-that-nobody-confirms.md](../storage/an-id-that-nobody-confirms.md) has the fix.

The rarest paths were an abridged question (460 times) and a second seal for a rival manifest (34,528).

### Two twists

Amendments had been simulated one layer at a time, and siblings were always near, so no storm took the path on which each
builds the seal. Both are now twists of the same storm. I expected growth in mid-solve to find something, since a pin, a
vault's majority and the ledger's seats all change at once. 20,000 seeds of it found nothing, nor did 10,000 among far
siblings.

### Under the sanitizers

The address and undefined-behaviour sanitizers reported nothing in the unit and cluster tests. The thread sanitizer gave
one report, in the cluster tests: two workers that decode models at once both use a local static of libprotobuf, whose
guard it cannot see. That one is suppressed by name.

## What it catches

Six bugs of `tests/planted`, each against 500 seeds:

| Planted bug | Result |
|---|---|
| The ledger votes before it syncs | Missed at first. With a new fault, a power cut everywhere just as an outcome is first reported, it was caught at seed 307 as two outcomes of one snapshot. |
| The store acknowledges before it syncs; either layer votes before catching up | Missed, before that fault was added and not tried again. The missing ledger rule showed only as a rare path that never ran. The tests of each layer catch all three. |
| The pin check or the stamp check is skipped | Missed. Replicas that keep their promises never have two pins, so only the scripts that forge one catch it. |

I had expected more faults at once to make the layers' own tests redundant. They do not: most of a seed goes into
solving, and a fault at a random time seldom meets a window of a millisecond. Aiming one fault was worth more.

## Second reading of two changes to tests

| Change | Result |
|---|---|
| `AnAcknowledgementFromBeforeALostDiskDoesNotCount` was reordered, and got a twin for an acknowledgement that arrives late | Stricter than before. Removing either half of the fence fails exactly the test of that half. |
| The ledger's storm now stops before the grace, where it used to fail the seed for outlasting it | As strict. The new branch draws no number, and is taken only in a run that the old test would have failed for that reason alone. The rule for sparing a disk is the same while sizes are fixed. |
