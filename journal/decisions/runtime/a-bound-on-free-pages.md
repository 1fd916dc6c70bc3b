# A bound on free pages

> How many free pages does a replica keep, and which?

**Problem.** A replica kept free pages up to its share of all available memory, so 42 replicas held twice what they used. When it did trim, it gave back everything, and faulted all of it in again.

**Choice.** The heap counts the blocks on each huge page. After a snapshot a replica keeps what that snapshot needed and a quarter more, but no more free pages than its share of 2 GiB, or 96 MiB if that is more.
Beyond that, a page goes once it has been free for 0.2 to 0.4 s. A block is cut from resident pages if there are any, since best fit alone would pass over the pages that were kept.

**Tests.** `HeapBound` and `HugePages`.
