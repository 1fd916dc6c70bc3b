# An estimate called sound outages a collapse

`advisory-invents-a-collapse`, found by a model tester of advisory studies.

**How it showed.** In random network 30053, with the asker's loads up by 0.2%, two outages of units were a `collapse`.
The same readings were published with none. One of about 250 networks showed it, and 0.7.0 has it too.

**Cause.** Not found. The stand-in leads to a nose, and `may_be_invented` lets it pass. With unchanged readings, only the
comparison with the latest solution withholds it.

**Test.** `tests/study/test_collapses_that_estimates_invent.py`.
