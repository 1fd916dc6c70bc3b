# A cut-off center called an overtaken snapshot unreachable

Bug `refusal-changes-its-reason`, found by a model tester of the record of clients' requests.

**How it showed.** An ID below the latest solution was `unreachable`, naming every center, and `superseded` after the
cut.

**Cause.** The reason of a refusal made alone was made up from who was missing.

**Fix.** The round says that it was superseded, and names nobody.

**What failed.** At first it named nobody while it was still pending either. A check of clients' records under faults
caught that.

**What is left.** For other IDs a cut-off center cannot know what the others saw. Its `overdue` refusal still gives way
to the ledger's.

**Test.** `Refusal.OfAnOvertakenSnapshotNamesNobodyAtACutOffCenterEither`.
