# Thinning the ledger's traffic

> What went from all to all among 300 centers, and what does it cost to stop that?

**Problem.** With 120 members, `up` took a minute and a snapshot had over a hundred ballots. `Traffic.*` in `tests/ledger` was written to
see where that came from: the production ledger in the simulator, three replicas and one core in each center, 40 ms and 100 Mbit/s. Each figure is
from one seed, and counts the messages between centers until a second after the end.

| Before, and after | 14 centers | 100 | 300 |
|---|--:|--:|--:|
| A cold start: messages | 6,467; 6,467 | 218,363; 9,796 | 1,795,880; 64,979 |
| Every replica declares once | 22,897; 22,747 | 145,852; 8,421 | 996,799; 11,789 |
| Every center registers a model | 26,029; 26,034 | 212,075; 9,137 | 1,981,420; 14,460 |
| The same, in seconds | 1.8; 1.7 | 25.3; 1.2 | 194; 1.4 |
| A solution: messages | 1,740; 1,740 | 89,675; 716 | 598,180; 1,897 |
| MB from its proposer | 0.149; 0.082 | 7.2; 0.18 | 64.9; 0.80 |
| Until all know it, ms | 49; 48 | 335; 120 | 2,358; 218 |
| The same with a third paused | 49; 50 | 336; 121 | 2,230; 218 |
| One replica restarts, ms | 158; 156 | 2,044; 245 | 2,715; 706 |

## What each change gives

Each acts on rows of its own, except that two share a solution's bytes.

| Change | Gain |
|---|---|
| A decision names the chain, not the record | Half of the proposer's bytes. It is the only change to a small federation's solutions. |
| One delegate in each center, and a tree for a long record | The other factor of 20 to 40 in those bytes. |
| Votes are gathered, and go to the proposer alone | A solution's messages. Nearly all of that is from not telling everyone; gathering saves two for each center. |
| The last proposer collects declarations and models, which share a ballot | Those three rows. It replaced the random spreading of turns, which only traded collisions for time. |
| One starting replica asks all, and the others wait to be asked | The cold start. A restart no longer draws a turn among rivals that do not exist. |

**What it costs.** A hop. At 22 centers, the smallest crowd, all know a solution after 72 ms in place of 54, for 153 messages in place of 4,300. At 40 centers the times
are equal. Far siblings would add two hops more, which was not measured. Below 64 replicas the votes still go to all.

## Options that were not built

- **A committee.** It would save the remaining thousand small messages, and need a new argument for cold starts.
- **The rounds' messaging layer.** It runs only on a replica that has caught up, which takes the ledger.
- **The decision down the tree too.** It would always follow its record, but cost everyone a hop. Sent straight it can come first, and is then kept until the record does.
- **Wishes carried by promises.** A proposer goes on as soon as half have promised, and somebody must still begin without hundreds doing the same.
- **A fixed delegate.** With a third of the replicas paused, two levels of them reach four ninths of the centers, which is no quorum. Those that have just
  promised are known to be awake, which is why the row with a third paused is no slower.

## Wrong guesses

The simulator has no handshakes. With 120 real processes on three shared cores they take most of a minute, and the 8 s for which a replica left the search to
another ran out long before. So `up` still sent 280,000 messages of all kinds, against 347,000 before. Counting those seconds from the last new connection gave 57,000, and 9
cold ballots in place of 51. The time, 47 to 59 s in single runs, is that of the handshakes.

A restarted replica at first looked for a seated one only as an answer came. Its own list of seats is old at that moment, so in a rolling restart it waited for its turn, up to 3 s.

The history checker, with 22 real centers on three cores of an overloaded machine, saw a refusal come 1 s too late while a third of the replicas were restarting. That led to a flaw
which the simulator then showed plainly. A collector knows first that its slot is decided, so under a steady stream of declarations it took every next slot, and 17 of 18 refusals
missed a limit of 0.6 s. It now leaves two round trips free after each, and a proposer's own records go before those that it has collected. The table is from before that, which moved
only the declarations much: among 300 centers all are decided after 1.7 s in place of 1.3.
The same history run then kept every promise. The machine's load differed, so that does not show that this flaw alone had made the refusal late.
