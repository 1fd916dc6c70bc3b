# Neighbours' studies pushed out a center's own

This is the part of `studies-evict-the-live-estimate` that concerns the studies themselves. A model that tested 0.9.0 found it.

**How it showed.** After five neighbours had shared 102 studies each, a center's only own study gave 404, and its newest estimate was gone.

**Cause.** Own, shared and automatic studies had one pool of 500, from which the oldest went.

**Fix.** The pool is as large as it was, but the oldest of whoever holds most goes: this center, another asker, or the estimates. Each
keeps its newest result. Fixed quotas would leave a center among 120 only four studies of its own.

**Cost.** The newest result of each asker comes on top of the 128 MB.

**Test.** `SharedStudy.PushesOutOnlyItsAskersOwn`.
