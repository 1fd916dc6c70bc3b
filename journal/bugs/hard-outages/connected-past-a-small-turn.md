# A link passed a small turn

Bug `connected-past-a-small-turn`, found by the project's audit, in narrow-range network 724001337.

**Cause.** It was blamed on the fast path, but a link did it. Two plants hand over at 0.876, and the voltages jump by 0.029 pu. Both tangents were flat, and explained 0.001 pu of that.

**Fix.** A link, or a section of a span, fails if its ends lie over 0.01 pu apart and over four times as far as the faster tangent leads. It is then halved, which costs exchanges only there.

**Test.** `test_the_fast_path_passes_no_turn_among_narrow_ranges`.
