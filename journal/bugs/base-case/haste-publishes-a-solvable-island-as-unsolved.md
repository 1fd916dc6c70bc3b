# A search that the clock had ended passed for a whole one

Bug `haste-publishes-a-solvable-island-as-unsolved`, found by a model tester of the rounds, in the [cure of late refusals](../snapshots/impossible-readings-end-as-late.md). No release had it.

## How it showed

With the last submission 26 s after the first, a network that only the trials of plants solve was refused as `diverged`. As a minor island it was published as having no solution.
Another was published on the root that the last solution led to.

## The cause

Haste ended the last resorts of any base case that no curve or relaxation had solved. I had taken those failures for evidence, and the time left for too short to publish in.
Neither holds: small networks with narrow reactive ranges need the last resorts at ordinary voltages, and a snapshot that begins late is hurried at half of its time.

## The fix

- Haste ends a base case only if the curve from no load has ended before a tenth of the load, and its first tangent moves an X-node by over 0.15 pu.
- Nothing that such a search finds is published. If it meets a solution after all, the whole search runs again with no haste. So it does if the island turns out to be a minor one.
- An outage that is cut short is `undetermined` even if it has a sound root, since several may compete. The bounds on work had the same flaw.

| Base cases that came to their last resorts | Tangent at no load, pu | End of the curve |
|---|--:|--:|
| 16 that were then solved, of about 500 random and kept ones | 0.01 to 0.06 | A nose at 0.32 or later, or none shown |
| 12 with a center's loads, or all, 100 or 1,000 times too large | 4.7 to 7.9 | 0.009 at most |
| 12 with one load in kilowatts | 0.09 to 2.3, and ten above 0.15 | 0.06 at most |

That is evidence and no proof, as is every `diverged`.

## Cost

A base case with no solution at a plausible load is `late` again where its search outlasts the deadline.

## Test

`Haste.ChangesNoResultOfABaseCaseThatHasASolution`.
