# The borders make a mild snapshot late

Bug `borders-make-a-mild-snapshot-late`. A model that tested 0.9.0 found it.

**How it showed.** `case6470rte` with a tenth of its reactive reserve was published in 0.1 s in one cut, and was `late` in another.

**Cause.** An area counts its X-nodes as plants, so a border beside a negative reactance made it report opposed plants that the island lacks.
That bit started the canonical sequence, which failed, and after the direct solve started it again.

**Fix.** The bit is now only a hint, on which the combiner [counts the island's opposed plants](../../decisions/base-case/opposed-plants-of-the-island.md).
That took 1,012 exchanges, 1,768 MB and 80 CPU-s to 7, 2.3 MB and 0.2. The sequence itself [is bounded too](../snapshots/heavy-readings-end-as-late.md#with-opposed-plants), since one true pair of such plants did the same in every cut.

**Cost.** One exchange where some area hints, and two matrices from each area.

**Tests.** `test_a_mild_base_case_takes_little_work_in_every_cut`, and `OpposedPlants.SteerABaseCaseAlikeInEveryCut`.
