# A neighbour can read off a private limit on a tie

`private-tie-limit-is-read-off`. A model tester of the guards found it.

**How it showed.** 22 studies found it to six digits from `overloaded_ties`, and a notice gave it as the flow over the
loading.

**Cause.** Whether a tie is overloaded is public, and so is its flow.

**What remains.** All of it. Any true answer to whether the tie is overloaded at a flow halves the range of its limit,
so only hiding overloads would end this. `docs/privacy.md` says so. A notice is sent by its owner's own choice, and is
unchanged.
