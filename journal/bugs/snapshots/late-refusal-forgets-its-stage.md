# A refusal after a blackout blamed the submissions, and named nobody

Bug `late-refusal-forgets-its-stage`, left over from `refusal-names-nobody-after-restarts`, which a model tester of the record against every promise
found.

**How it showed.** All had submitted, and lost power until after the deadline. The refusal was `late` in the stage
`submissions`, with no missing area.

**Cause.** A replica that starts overdue exchanges no announcements, so it testifies to the first stage, and none is a witness.

**Fix.** A testimony says how long ago its deadline was, and how long its replica has run. If nobody else is named and nobody
saw the work begin, the refusal lists the centers whose majority has not run since the first deadline. Its stage is the base case, where
the work would have begun again. The reason stays `late`, since the blackout may have come just after the deadline. If all
did run, it lists those whose announcement reached nobody.

**Cost.** Two fields in a testimony. How far the work had come before the blackout is still not known.

**Tests.** `Deadline.NamesAllThatABlackoutKeptFromIt`, and `tests/round/test_overload.py`.
