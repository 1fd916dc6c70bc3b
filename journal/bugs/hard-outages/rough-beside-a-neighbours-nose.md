# A neighbour's bus was rough beside its nose

**How it showed.** In one of 3,000 networks of the second reader's, a connected state was 3.1e-4 pu from the exact root. As one area it was within 4e-8 pu.

**Cause.** The owner ends an outage when Newton's step is under 3e-6 pu at the X-nodes and its own buses. The neighbour's feeder ended 0.007 pu above its nose, and magnified what was left.
In lockstep an area's own next step was not bounded either.

**Cure.** At the whole outage, an area calls itself out of balance while its own next step is over 1e-5 pu. If it has a magnification over 10, it does so until a correction moves it by under 3e-5 pu.
Nothing new crosses, and only networks with such a bus take another exchange. A tolerance ten times finer for everybody would cost most hard outages one.
