# Fetches of the ledger flooded a slow link

Bug `ledger-fetches-flood-a-slow-link`, found by a model tester of the core's protocols.

**How it showed.** An empty disk behind 1,300 entries on 3.3 Mbit/s needed 3 MB, had received 41 MB after 100 s, and was
not healthy.

**Cause.** A batch of 256 entries had 50 ms and four round trips, and was then asked of the next peer with no backoff.
Gossip and `ask_around` fetched the same batch too.

**Fix.** The first wait allows for the bytes at 1.6 Mbit/s. It grows fourfold with each repeat, and in a run of batches
each gets twice the time that the last one took. It is at most 50 ms more for each further entry that is lacking, so one
lost entry is fetched again as soon as before. Nobody else is asked while a long batch is awaited.

The first version began with the old wait and doubled it. The replica became healthy, but after 76 s and 13 MB, and most
of that time came after the ledger was whole. The store had the same mistake: a page of its log was sent again for each
repeat of the poll, four times a second. Now no reply over 8 kB is repeated while it may be on its way, and a long
request waits for its own bytes.

On 0.3 Mbit/s that was not enough. What the kernel holds now counts as being sent, a long request is not repeated behind
itself, and the repeats of a long reply thin out. One batch still took over 10 s there, and came three times. So batches
now begin with 16 entries and grow fourfold only while the asker is soon back, at a cost of two round trips.

**Cost.** After several fetches in a row have been lost, a replica that is far behind waits up to 13 s for the next.

**Tests.** `Backlogged.AnEmptyDiskOnASlowLinkGetsMostEntriesOnlyOnce`, in which 1,500 entries came as 82,432 before, and
the test in `tests/ledger/test_catching_up.py`.
`SlowLink.AnEmptyDiskGetsEachPageOfTheLogOnce` is for the pages.

## The rest of it

The test in `tests/ledger/test_catching_up.py` still failed now and then: on 0.27 Mbit/s the replica needed 332 kB, and had received 1,003. The
ledger was the suspect, and was innocent. Of 150 such starts, with each connection's bytes on record, all had the ledger after
11 to 15 s, and most were healthy after 500 to 700 kB. About one in twenty was not, for one of two causes.

- **A sibling was silent for 2 s**, as its TCP stream recovered on the full link, just when the survey of blobs began. Every
  blob then had one holder, and so was copied before the replica would be healthy. That went on for all 512 of the survey
  although the sibling was back, and the start then began again anyway. Now it begins again before the next eight.
  Test: `SlowLink.AnEmptyDiskStopsCopyingForASiblingThatWasOnlySilent`, in which 500 blobs were copied before.
- **The survey never left**, since [dropped packets stayed in flight](../network/dropped-packets-stay-in-flight.md).

With both cured, 96 of 96 such starts were healthy within 28 s and 790 kB.

It came back, in 2 of 27 starts. The sibling counted as back only once its whole log had been read, and the copies kept
that log off the link. Now no copy begins while a sibling is heard again and not yet counted, for at most 10 s in all of
a start, since one whose disk hangs is heard too. Counting it from the first page of its log was tried first, and still
copied 640 of 1,200 blobs. Test: `SlowLink.AnEmptyDiskStopsCopyingBeforeItHasReadTheWholeLogOfThatSibling`, in which
1,056 were copied before and 312 are now.
