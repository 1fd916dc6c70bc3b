# Sharing a study

> How does each neighbour get its own results of a study, and add its own changes, while all changes stay at home?

## The problem

A planned outage gave a neighbour 40 new violations, and neither center was shown them. A study could not name a
neighbour's outage either, so one try against it solved every center's list: 96 s on `faults-65k`.

## Any center's outage

The request to join carries the keys, and each center says which are on its list. Only those centers drive outages. Looking
the owner up in the snapshot's solution would give a refusal at once, but a study's snapshot need not have one. So a
key that nobody has fails the study, as `unknown_outage`.

## Getting the results to the neighbours

| Design | For | Against |
|---|---|---|
| As estimates do: each center makes a job when it joins, and conducts it itself if the attempt is lost. Not built | No new message, and a pending study shows | It would end before the asker has judged the slack, and so show what the bound withholds. And a neighbour cannot conduct another's relief |
| Tell only the title, and let each center ask `with` it when somebody looks. Not built | No work for centers that never look | One solve of every outage for each reader, and nothing to read once the asker is down |
| **Each delegate holds its results until the asker says what may be shown** | One solve, and one more round trip. The asker's `done` means that every center has it | A study that is pending or has failed is not seen. Delegates keep their memory during the comparison |

The delegate confirms once a majority of its center holds the results in memory. Waiting for the register's choice would
let one neighbour's full disk fail the asker's study. If a delegate fails first, the attempt is lost as any other is, and centers
that have their end keep it.

## One study with another

An order names all studies beneath it with their centers, so a center that has made no changes needs none of them. The
others look their own up in their lists, and take them only if they were shared. If one is gone, the study fails as
`changes_gone`. It is never solved without them.

The bound on the slack compares with the study that has no changes at all. My first plan stopped there, and had a hole: a study with no
solution is judged by the asker's own change in MW, which leaves out the earlier ones. Two centers could each have
moved the slack by 1/16 and read a `shortfall`. Such a study is now solved once more, with the earlier changes alone, and its change is counted from there.

## What the simulator found

Every other order of the random runs is shared, and is `with` the longest chain so far.

- A delegate that was cut off from its siblings, but not from the asker, held the study until its deadline: seeds 7 and 32 of
  `InMinoritiesFailNothing`. I had expected the calls to leave it, but an isolated replica is their last resort. It now gives the attempt up.
- Seed 68 failed as `interrupted`. I blamed that cure, but no attempt had got so far. Behind hubs, a center of one replica heard
  only one replica of another for 5 s, and that one was cut off from a third. Ten attempts took 6 s. Their limit is meant for
  faults that come with the inputs, so an attempt no longer counts while some center is half lost. Seeds 0 to 299 pass.
