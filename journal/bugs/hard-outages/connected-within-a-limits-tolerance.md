# A slight outage was connected past its last plant's limit

**How it showed.** In narrow-range network 851001933, `branch-5` moves the only plant that holds a voltage by 6e-5 pu. It reaches QMAX at 0.973 of
the outage, where the curve turns. The outage was `connected`.

**A wrong guess.** The band of the limit rules, 5e-7 pu, was blamed, and taking it out of the link's test changed nothing. The solved state had the plant 1.2e-6 pu
*inside* its limit. The rest was hidden in the mismatch that a result may have.

**Cure.** A link counts every plant that comes within 1e-5 pu of a limit, or within its own move if that is less. Halving the link then narrows that doubt, so a plant
that truly stays inside is still linked. The fast path had the same hole for a plant that moves by less than its switching margin. It now needs some plant of the island to
hold its voltage with 200 tolerances of room, so that a limit can be passed unseen only in the last 0.005 of an outage.

**Tests.** `ASlightOutage` in `tests/solver/closing_check_test.cpp`, and the seed in `tests/solver/test_verdicts_of_hard_outages.py`.
