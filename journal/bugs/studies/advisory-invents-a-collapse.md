# An estimate called sound outages a collapse

`advisory-invents-a-collapse`, found by a model tester of advisory studies.

**How it showed.** In random network 30053, with the asker's loads up by 0.2%, two outages of units were a `collapse`.
The same readings were published with none. One of about 250 networks showed it, and 0.7.0 has it too.

**Cause.** Not found. The stand-in leads to a nose, and `may_be_invented` lets it pass. With unchanged readings, only the
comparison with the latest solution withholds it.

**What a trace showed.** The absent center has nine ties and takes the slack, before and after. The false curves end at
0.56 of the outage with the stand-in moved by 0.033, so `doubt_by_move` would have to rise from 5 to over 13. That would
withhold more true collapses, and fits one network only.

**Failed attempt.** A new collapse was withheld if its margin was below 1 less five times the largest change of the
asker's readings, the mirror of the rule that recalls a known one.

- Applied only while the other present centers have the same submissions, it changed nothing in the test, whose
  snapshots differ in those.
- Applied always, it cured loads up by 0.2%, 1% and 2%, but not by 5% or 10%. It would also withhold true collapses that
  a third center's change causes, since that change cannot be measured.

It hides the error for small changes and leaves the cause, so it was taken out.

**Fix.** [Only a local nose is believed](estimates-that-lean-on-a-stand-in.md).

**Test.** `tests/study/test_collapses_that_estimates_invent.py`.
