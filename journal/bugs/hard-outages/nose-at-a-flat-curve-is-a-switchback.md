# A false collapse where the search of limit states ended too soon

Bug `nose-at-a-flat-curve-is-a-switchback`. The project's audit of random networks, which models wrote, found it.

**How it showed.** `generator-74` of 422000911, with 250 more buses, was a `collapse` at 0.02. Its curve leads to a solution.

**Cause.** The curve turns at a limit, where its tangent moves no voltage by over 0.01 pu. The search for another limit state reached [its extent](collapses-flood-the-links-of-a-small-network.md) just before it found one.

**Fix.** Where the tangent is under 0.02 pu, which long steps do not believe at all, the extent is three times as large. Twice is enough for this case. It is still a bound, so it makes such a verdict rarer and does not rule it out.

**Cost.** Even with a hundred times the extent, none of 215 collapses in random networks of that size changed its exchanges or bytes, nor did those of `case300` in five areas.

**Test.** `ANoseAtWhichNoVoltageMoves.IsSearchedFurtherForASwitchback`.
