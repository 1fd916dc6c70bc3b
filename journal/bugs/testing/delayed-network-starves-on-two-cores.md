# The delayed network starves on two cores

**How it showed.** The test of a common second site in `tests/node/test_links.py` had a snapshot refused on a machine at load 200. On two cores of a busy machine it failed in both runs that ended,
once before its cut and once after. On four it passed. A run of `c495293e` on two had not ended after 170 s.

**Cause.** All packets between its 48 replicas pass one Python process, `history/delay.py`, which competes with them for the cores. That process ran for 16 s and waited for a core for 68 s, and its queue
dropped 6,775 packets. The first snapshot took 29 s. So the test's network is not the one of 40 ms that it asks for.

**Not cured.** The process cannot raise its priority in a user namespace. With the replicas at `nice 10` it still waited for 36 s, and one run passed, one had a snapshot `late`, and one had not ended after 150 s.
A relay in C, or a twin that does not run at the same time, was not tried.

`test_the_first_read_after_a_cut_is_answered` failed in the same run at load 200. It passed twice on two cores, and its failure was not reproduced.
