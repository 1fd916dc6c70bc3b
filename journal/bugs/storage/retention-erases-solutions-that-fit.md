# Two retention limits erased solutions that fitted both

`retention-erases-solutions-that-fit`, found by a model tester of the operator's tools.

An operator set `detail_gb` and `solution_gb` together. Without their detail all 300 solutions fitted, yet 128 were erased.

One step looks at 128 details. The limit on solutions was then judged by a total that still had all the other details
which were due to go. A replica now gives no opinion on that limit while its scan of the details is cut short. The old test had
five snapshots.

Solutions over the limit go a second later for each 128 details. Test: `Retention.SoDoMoreDetailsThanOneStepErases`.
