# An outage that failed beyond the span was not counted

`outage-that-fails-beyond-the-span-is-not-counted`. It was left by the cure of [a cut-off neighbour's divergence](study-calls-a-cut-off-neighbour-diverged.md).

**How it showed.** A study had an `undetermined` outage, and `outages_beyond_bound` was 0, so nothing told the user to make up for the change with other units.

**Cause.** An area held only stored states against its span. An outage whose false equations fail leaves none, and an area without a state is not asked to confirm.

**Fix.** An area notes each outage for which a question had a slack beyond its span, and the owner does so for its own questions. If any outage is `undetermined`,
the owner has every center confirm, and each names those that it has noted. The answer depends on the span alone, as it does for a state.

**Cost.** One more request to the centers that had no state, side by side with the others. An outage that is `undetermined` for another reason counts too, if its searches went beyond the span.

**Tests.** `test_an_outage_whose_false_equations_fail_is_counted` in `tests/study/test_false_equations.py`.
