# An approval said "drops" for an amendment that brought an authority back

A model tester of the operator's tools found `approval-says-drop-while-it-adds`. One out-of-date card among those given to `federate --amend`
put a dropped authority back, and every center was shown "drops its old authority".

**Cause.** The words depended only on whether the first certificate had changed.

**Fix.** The two lists are compared. An amendment may put one authority in front and take old ones from the end, and is
described by what it does. Any other change is refused as an out-of-date card, by `federate` and by every replica. The order matters
too, since it decides whose certificates retire whose.

**Cost.** A center cannot take back its newest authority. It adds another.

**Test.** `tests/ledger/test_amendments.py`.
