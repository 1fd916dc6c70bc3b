# A margin was that of a turn on the way back

The padded audit found it, in network 993040074 with 33 working plants: `generator-2` had a margin of 0.520, and its curve first turns at 0.622.

**Cause.** Past its first turn the curve zigzags back, as one small plant after another takes the voltage. A search from a share of 0.31 leapt to one of those turns. It lay
near enough for a tangent so far away. The chain was then extended to just before that share, on the true curve, and the turn was kept, though it now lay 0.015 pu from a state whose tangent explained 0.001.

**Fix.** The test that a search makes of its turn is made again once the chain has come near. If it fails, lockstep goes on from there. A turn that lockstep has reached is exempt, since the way to it was followed.

**Cost.** No verdict changed in 65,000 cases of the audit, `strained-62k` and `europe-13k`, and the two studies take the same exchanges. The margins of those runs were not compared.

**Test.** `tests/solver/test_audits_at_real_size.py`.
