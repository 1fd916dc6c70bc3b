# Replay gives up on a slow center

`replay` could end before a center had said where to look in its own data. It showed as a flaky test, and a model reader
of the history noted that the cure was a fixed wait of 2 s.

**Cause.** The first refusal that any center told ended the waiting at all of them.

**Fix.** A refusal only ends the attempts to submit. A center that has taken the snapshot is heard out. Cost: one that
dies after taking it holds `replay` until 15 s past the deadline.

**Test.** `tests/cli/test_replay_with_a_slow_center.py` delays one center's answer by 6 s.
