# The margin of a lost source is too small

Open bug `margin-of-a-lost-source-is-too-small`, found by the audit in feeder 131670, `generator-1`. Version 0.7.0 has it too.

**How it shows.** The solver sees a turn at a share of 0.0003. The oracle's curve passes that place with every plant at QMIN, and its voltages run away at 0.053.

**Tried.** I guessed that the far side of the turn lay on a piece where a plant holds its voltage, while none did on the near side. Leaving such turns to lockstep changed nothing.

**Test.** `test_a_curve_that_passes_close_by_a_turn_is_followed_on`, which is expected to fail.
