# An empty `only` passed for a withdrawn token

`empty-only-passes-for-a-withdrawn-token`. A model tester noted it as a lead.

**How it showed.** `DELETE /v1/tokens/anna?only=` got 404, which a script takes for "gone already". The token still worked.

**Cause.** The empty word counted as an ID that no token has.

**Fix.** It gets 400 while a token of that name is in force. Otherwise the 404 stays, since Tieline's own clients send an
empty `only` for a name that is not listed.

**Test.** `tests/api/test_write_gate.py`.
