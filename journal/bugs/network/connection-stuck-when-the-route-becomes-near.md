# A connection stuck when its route became near

Bug `connection-stuck-when-the-route-becomes-near`, found by a model tester of the design, its assumptions and privacy.

**How it showed.** After a backup path had given way to the usual one in mid-solve, a replica sent empty frames without
end, and one lane of that connection delivered nothing more.

**Cause.** Frames for a far peer are small, and may end in the middle of a short envelope. Frames for a near one took
only whole envelopes from the short lanes, and none behind a begun one.

**Fix.** A frame for a near peer carries the rest of a begun short envelope, in place of its piece of a long one.

**Cost.** None.

**Tests.** `Framing.ShortEnvelopesThatSmallFramesBeganAreFinishedByLargeOnes`, and the race in `tests/node/test_links.py`.
