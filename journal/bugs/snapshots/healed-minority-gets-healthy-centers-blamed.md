# A minority that returns gets healthy centers blamed

Open. `healed-minority-gets-healthy-centers-blamed` was found by a model tester of the core.

**How it showed.** Of 22 centers with three replicas, 40 ms apart, one did not submit. Replica 0 of each was cut off, and
returned half a second before the first of four deadlines. Six of 16 refusals said `unreachable`, and two named healthy
centers too. None did without the cut, among four centers, or in 0.7.0.

**Cause.** A replica that has its siblings back before a quorum refuses alone, as 20 did. `keep_the_reason_told` then
changes the reason. The names were not traced. By the code, such a replica is its center's only surveyor again while its
other links are still down.

**Test.** None yet, since it is a race among 66 replicas.
