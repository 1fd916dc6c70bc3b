# A study said "none" beside a neighbour's new violations

`study-says-none-beside-a-neighbours-violations`.

**How it showed.** In a network of 10,000 buses, opening one branch gave a neighbour 40 new violations. The asker's study
printed `New violations: none`. Only the manual said that a study covers the asker's area alone.

**Fix.** Every answer about a study has `not_assessed`, the other centers, and `scope`, a sentence. The commands print it
above the violations, the console has it in the banner that stays in view, and the Python client has both in every view
and in the `attrs` of its tables of violations and outages.

**Weighed.** Each neighbour could answer with its count of new violations, or with one bit. Studies can be repeated with
any change, so one bit finds a neighbour's tightest margin by bisection, and no count of an interior may cross. A caution
would be raised by every study, and would teach people to pass over cautions.

**Test.** `tests/study/test_study_clients.py`.
