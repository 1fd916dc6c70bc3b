# A returned alarm came back in silence

`returned-alarm-comes-back-in-silence`, found by a model that tested 0.9.0.

**How it showed.** A line went from 104% to 40% and back after an outage. Nothing was raised, so the horn stayed silent.

**Cause.** An unacknowledged alarm was raised again only by 5% more than its least excess, which stops at 0.

**Fix.** One that has been shown clear of the deadband is raised by any violation. So the states after its outages are now rebuilt before it is acknowledged too, until that is shown.

**Test.** `tests/api/test_ending_of_alarms.py`.
