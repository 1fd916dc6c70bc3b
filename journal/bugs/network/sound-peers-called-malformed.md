# Sound peers were called malformed

Bug `sound-peers-called-malformed`, seen by a model tester of the operator's tools.

**How it showed.** While centers joined or left, replicas logged `malformed_refused` as an error.

**Cause.** A base, a testimony, a manifest or a seal had to name this replica's members, and a peer under another charter names its own. All eight
lines in the tester's logs are of those checks. The tests of joining logged none. A first reading had passed this as harmless.

**Fix.** Such a message is still dropped, and is counted as `dropped_for_members` with no error. The same reading found two things that were not screened: a
proposal of no refusals, and an attempt in a model's record.

**Cost.** A spoilt center ID now counts under that name too.

**Tests.** `MessageUnderAnotherCharter.IsDroppedAndNotCalledMalformed` and `MalformedMessage.ThatProposesNoRefusalsIsRefused`.
