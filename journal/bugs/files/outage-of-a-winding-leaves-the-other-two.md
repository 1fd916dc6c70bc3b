# Outage of a winding leaves the other two

A model tester of the core reported `outage-of-a-winding-leaves-the-other-two`. The manual said that a transformer's
three branches are lost together, but an outage that names one as a `branch` takes it alone.

**Cause.** The sentence was wrong. An outage takes only what it names, and operators' lists need to open one winding, as
`con-opens-all-windings-for-one` shows.

**Fix.** The manual now tells the two kinds apart. Making a winding take its transformer was considered, and dropped for
that reason. The program is unchanged.

**Test.** `tests/cluster/test_what_an_outage_takes.py` holds both kinds to their exact losses.
