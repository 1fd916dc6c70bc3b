# One malformed message stopped every replica that got it

A lead from the model testers' reading of the code, confirmed by the tests below.

**Cause.** `check` aborted alike on the program's own logic and on what a peer had sent. `at` and `value` threw on threads
where nothing caught, and some fields were used as indices unchecked.

**Fix.** [Two seams](../../../docs/internals/architecture.md#malformed-input). The state machines change as they read, so a message is
screened before they see it. The solver changes nothing lasting, so it may throw: `Scope::compute` catches that, also from
borrowed threads, and each caller must say what follows. The simulators fail if a sound message is refused.

**What the mutations then found.**

| Spoilt | Effect |
|---|---|
| An answer without its path or Jacobian; an island both solved and unsolved; a tie or a saved bus out of range | A null pointer, or a read out of bounds |
| A blob's content, between siblings | Stored under the digest that came with it, and counted as a copy |
| A base without its islands; an island's number in a question | A solution was published without an area's states |
| The length of a ledger's chain | Taken for another history |

**A wrong guess.** I demanded two halves of every live tie among the equivalents. Sound networks have ties with one.

**Well formed, but inconsistent.** A manifest that names fewer answers, an equivalent that names no island and a further half tie
each got a wrong solution or two outcomes in the simulator, and at first the test spared those fields. A checksum would have passed
it and caught nothing, since a sender's bug would be summed too. So each is held to something that is derived apart from it:
the islands that an outage was solved in, the members of the base result, and the outline's voltages. `InconsistentMessage`
strikes each of the four fields 24 times, and fails for all four without those checks.

**What remains.** Another number in a ledger's record is a lie that is believed, and its test demands only that no process ends. Damaged rows still stop a running replica, whose next start
sets them aside. Stored blobs were not mutated, apart from details. Some thousand mutations ran under the address
sanitizer, which is no proof that no index is left unchecked.

**Cost.** A replica hashes each blob that a sibling sends, on the protocol thread, and the base case once more for a
seal. Not measured.

**Tests.** `malformed_test`; `Scope.AFlawThatAnyThreadOfAComputationFindsIsReported`. `TIELINE_MUTATIONS=FIRST,COUNT`
gives other seeds.
