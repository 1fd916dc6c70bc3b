# Keeping the data of a released version

> What shows that old solutions still read the same?

A read rebuilds the state after an outage with today's solver, from what an older one stored. So a change to the solver
can break old solutions while every test of new ones passes.

Building the old program in the test would take minutes, and need the history. So `tests/cluster/released` holds what
0.3.0 wrote and answered, 276 kB for nine data folders and 375 answers. `released_data.py` makes it.

A plain synthetic study would have guarded little: its outages nearly all take the lanes. With a bus behind a tie and a
few weak lines, 1 of 32 solved outages took the general path. With a load near its nose and a unit at its limit, 5 of 33
do. Of the 28 from the lanes, 2 or 3 are loose and some switch a plant. None has the stored voltages or the `replays`
flag of a very weak outage, so those two forms are not guarded here.

| Obstacle | Way round |
|---|---|
| Certificates expire, and keys do not belong in a repository | The test splits the study anew, and lays the old models and data over the result |
| Outage keys and model versions follow from the center's key | Both runs use a fixed sentence as that key |
| Details expire after 24 hours | Only running time counts, so the data does not age |
| States are solved again for each read | They are compared within the ties' tolerance, and all else to the seven decimals kept |
