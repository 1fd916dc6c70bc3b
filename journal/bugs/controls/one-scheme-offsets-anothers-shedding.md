# One scheme offset another's shedding

Bug `one-scheme-offsets-anothers-shedding`. A model tester of the named models gave the lead, and [their audit](../../decisions/testing/auditing-named-models.md) showed it in 120 states of 400 models.

**How it showed.** A relay shed 50 MW, and an unrelated scheme of the same center switched in 30 MW. The lost load read 20 MW. With a border between the two it read 50.

**Cause.** `Devices::shed` took one sum over all loads that any scheme had worked.

**Fix.** It takes a sum for each scheme. Schemes that work one load share a sum, so that a load which is shed and put back is not lost.

**Test.** `test_one_scheme_does_not_offset_what_another_sheds`.
