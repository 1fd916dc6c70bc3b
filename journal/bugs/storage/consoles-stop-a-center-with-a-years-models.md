# With a year's models, consoles stopped a center

`consoles-stop-a-center-with-a-years-models`. A model that tested 0.9.0 found it.

**How it showed.** With 1,460 models and 210 clients that asked for the status every 3 s, a snapshot of 0.1 s ended `late` after 30 s.

**Cause.** For each status, all three replicas read every model's record from the disk, one scan for each, and sent them, on the protocol thread. Listing studies
was quadratic likewise, since each was found by a walk through all.

**Fix.** `Catalog` keeps what orders the models in memory, with the order and a digest. The asker sends its digest, and a sibling sends its records only if its own differs.
A majority is still asked each time, so the answer is as fresh as before. Submissions, registrations and forecasts use the same call. `Jobs` finds a study by its ID.

The plan also had waiting readers share one poll, and keep their places in the queue until they end. Neither was built: a poll is now three short messages, and with places held, the readers
of a replica whose siblings are slow would wait for each other's round trips.

**Result.** Beside those consoles the protocol thread takes 8% of a core, and 6% with five models. It was 11% while the versions were written byte by byte.

**Cost.** The message between siblings changes. A status still lists every model's version, 28 kB after a year.

**Test.** `StoreOfAnySize.SiblingsSendTheirModelsOnlyIfTheAskerHasOthers`.
