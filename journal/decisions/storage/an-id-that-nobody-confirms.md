# An ID that nobody confirms

> How does a tie of rival submissions end?

**Problem.** Eight of a million simulator seeds left a snapshot without an outcome. Two rival submissions got one vote
each, and the third replica, starting, found both and abstained. When that happened at every center, no deadline began.
There was a second fault behind it, which no test saw: even after some other center had brought the snapshot to its
refusal, the tied clients were told `unavailable, send it again` for ever.

## When the deadline begins

| Option | Verdict |
|---|---|
| When a vault sees two contents | Too narrow. A crash can keep a record and lose its blob. Every replica then votes for a content that nobody has, and the ID hangs with one content. |
| When a takeover fails | With a replica down that takes the vault's whole patience, 10 s, before the deadline even starts. |
| When any submission has waited 250 ms unconfirmed | Chosen. That timer existed, for the takeover. A submission in this state is about to be confirmed, which starts the deadline anyway, or is stuck. |
| Break the tie with a second round of votes | That is consensus inside a center, for a case that is a client's mistake. |

## What the clients are told

My first plan was `conflict` (409) once the snapshot is decided and the votes are split. It breaks a promise that both
the store's seeded test and the history checker hold: a content that got 409 is never confirmed. A writer may have counted
a majority and been cut off before it spread the news, and on its return the content is confirmed after all. Making the
replicas ignore such news does not help, since a replica with an empty disk may hear of the tie first and of a
confirmation that a client *was* told second.

So the answer is a new one, `tied` (410), which claims only that the snapshot has ended. A replica gives it when its
record is decided and holds several unconfirmed contents. It can never follow a confirmation that a client was given,
because that waits until a majority has the news.

## Checks

Each of the eight seeds passed with the fix alone, with a refusal for the tied ID. Two scripts in
`tests/round/refusal_test.cpp` build the tie. The store's seeded test now requires a final answer for every decided ID.
