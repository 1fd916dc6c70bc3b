# Planted bugs

> Do the checks notice a bug?

`make planted-bugs` edits a scratch copy of the tree, one bug at a time, and runs the check that should notice. The
check must first pass without the bug. A failed build does not count, and neither does a failure without the check's
own alarm in its output.

A bug is a snippet and its replacement, matched whatever the spacing, and it must match exactly once. A patch file
would break with every edit to a nearby line, and a switch in the source would ship. CI only tests that each bug applies.

| Bug | Caught by | What it saw |
|---|---|---|
| Pins are not compared | Simulator | A question under another pin was answered |
| A message's stamp is not compared | Simulator | An old equivalent was not dropped. The published flows stayed right |
| The ledger votes before its sync | Simulator | A slot decided twice |
| The store acknowledges before its sync | Simulator | A refusal did not last, at seed 17 |
| No fsync of a blob, of its folder, or of the rows (three bugs) | A new test on real files | The sync was missing at confirmation |
| An acceptance is not synced | Spin | Disagreement, within 206,265 states |
| The ledger votes before catching up | Simulator, in a new script | A slot decided twice |
| The store votes before catching up | Simulator | A starting replica confirmed a submission |
| A boot votes without a seat | Spin | Disagreement, within 11,431 states |
| `latest` does not ask a majority | Simulator | A lagging replica denied what a sibling had shown |
| The same | History checker, 30 s | 63 times `latest` fell, and 43 times a solution was forgotten |
| A bus number in a spare field | Privacy audit, simulated and on real processes | A mark in `Half.piece` |
| The same, modulo 7 | Privacy audit | Renumbering changed the traffic |
| Loads are always surveyed | Privacy audit | A survey with nothing split |
| Outage keys are not salted | Privacy audit | Two centers gave one name the same key |

Spin's two bugs are planted in the model, since it does not read the C++.

## What survived at first

**Every real fsync could be removed.** The simulator replaces the disk, so it tests that the protocol waits for a sync
and not that the disk makes one. Killing a process does not show it either, since the page cache survives.
`tests/store/sync_test.cpp` now defines `fsync` and `fdatasync` in the test program, where SQLite finds them too.

**Voting before catching up looked caught and was not.** The ledger's storm failed, but only because the counter in the
removed branch never ran: none of its 3,000 seeds broke agreement. It needs one replica to miss a decision, a second to
lose its disk, and the third to be cut off before either has learnt it. That is now a scripted test, and the ledger's
bugs count as caught only by a broken promise. It came to light by reading why each check had failed.

## A catch that was luck

At 57bdff1 `store-acknowledges-before-sync` survived `SeededFaults.ThreeReplicas`, the one suite that was named for it.
Three of the other seeded suites did catch it, so CI would have failed. With three replicas it shows only if two lose
power within a sync of a refusal, and I take it that some change moved the dice of the seed that had done so.
`PowerCut.AtTheMomentOfARefusalDoesNotUndoIt` now scripts that moment, and catches it in 36 of its 40 runs. The bug must
be caught both by that script and by the seeded suites together.

## The run for 0.8.0

Eight bugs had come to survive their checks.

| Bug | Why it survived | Caught now by |
|---|---|---|
| Four in the test of signs | The count of noses turns the same roots down | `TheSigns.*`, on blends that differ in one sign alone |
| `two-noses-in-the-boundary` | Since the noses are counted, the twin feeders pass without that condition | `TwoModesOfTheBoundary.*` |
| `owners-pocket-unseen` | The owner's search for two noses sees the pocket too | The same test. The bug now takes both away |
| `store-trusts-a-longer-history` | None of the storm's 100 seeds turned it into a broken promise | `ALongerHistory.*`, which sends such a write |
| `write-confirmed-without-an-excuse` | The same, for the store's seeds | The scripts in `Witnessed.*` |

Three conditions of the closing check had no test. Each now has one, and a bug.

| Condition | Scene |
|---|---|
| `widest_detour` | A shunt draws less in a dip, so the slack goes out and back while the X-node stands still |
| `stops_short` | A plant passes QMIN halfway, where a short step back does not reach |
| The shallow `dip_pu` | A plant holds its voltage at both ends, and is just past QMAX between them |

The last two test an area's answer, and not a verdict. No network is known whose verdict needs them.
