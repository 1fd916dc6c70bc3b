# Outage of an open line fires its scheme

A model tester of the models found `outage-of-an-open-line-fires-its-scheme`. The outage of a line that was open for
maintenance shed 150 MW.

**Cause.** A listed scheme fired in every snapshot, and its trips were folded into the outage for good.

**Fix.** `AreaControls::schemes_of` asks whether the outage takes anything live. The folded trips are marked, and count
only where the moves have them. An outage that names no equipment still fires, since the importer writes a list's
changes of load that way.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
