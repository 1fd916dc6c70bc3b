# A recovery is called before the siblings connect

**Who found it.** `test_a_recovery` got 409 once, in a whole run at a load of 120.

**Cause.** The test took one good dry run as the sign that the replica waits for its one absent sibling. By the log, that came 35 ms after the start, before the replica had any connection.
The real call followed 20 ms later, when it had reached the other center, and not yet the sibling that runs. With two of three unheard, 409 is the right answer, and changes nothing. I did not trace why the first call saw a majority.

**Fix.** The test also waits until the replica is connected to all that run. What it demands is unchanged.
