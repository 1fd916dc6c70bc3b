# After an upgrade, an outage read back on a twin root

`upgrade-reads-an-old-outage-on-a-twin-root`. A model tester of the operator's tools found it. It shows K94.

**How it showed.** In two of about 80 hard cases that 0.3.0 had stored, an outage read back with a tie over 100 MW from
what had been solved.

**Cause.** 0.3.0 kept only an outage's boundary if its own reader led back from that, with no sketch of the flows.
Today's reader takes other steps, and in these areas met another root.

**Fix.** Such states are read by the steps that 0.3.0 tried. My first version moved the units along their slopes in the
first step, where 0.3.0 moved them exactly. That cured one case, and in the resonant one sent two other outages astray:
the steps must be the very same.

**Test.** `tests/cluster/test_released_twins.py`, with both cases as 0.3.0 stored them.
Once, 127 of the solver's kept cases were stored by 0.3.0 in that way, and every tie after every outage read back within 0.1 MW.
