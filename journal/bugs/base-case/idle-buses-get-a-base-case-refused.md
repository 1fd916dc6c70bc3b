# Idle buses get a base case refused

Open bug `idle-buses-get-a-base-case-refused`. Random networks 742001801, 743000171 and 743000366, each with 8,000 idle buses, are refused though the oracle solves them.

The first is solved without those buses. With them, Newton's steps shrink to 1e-9 pu, but an area does not count as balanced. That suggests a floor of rounding above the tolerance. It was not traced further.

**Test.** `test_a_base_case_is_solved_with_idle_buses_as_without`, which is expected to fail.
