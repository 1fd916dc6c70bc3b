# A cut to some peers collapsed the pace to all others

Bug `cut-collapses-the-pace`, a lead that a model tester read in the code.

**How it showed.** Among six centers 150 ms apart, one replica of each was cut off in mid-solve. A healthy one's pace fell
from 3 MB/s to 27 kB/s, and was 137 kB/s two snapshots later. Three centers did not show it: it takes four connections that
send a full segment again at once.

**Cause.** Whatever TCP sent again counted as an overflow of the link, and two in a row set the estimate to the little
that had been delivered between them.

**Fix.** A connection's resent bytes count only while its peer is acknowledging, and not after a timeout. An overflow shows
by selective acknowledgements, and a cut by silence.

**Cost.** An overflow that loses a whole window and its probe does not lower the estimate. TCP's own window still shrinks.

**Test.** `tests/node/test_links.py`.
