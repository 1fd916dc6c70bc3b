# The activation ended the outgoing tokens

`activation-ends-the-outgoing-tokens`. A model that tested 0.9.0 found it.

**How it showed.** A center renewed its tokens. Another center's upgrade then locked its feed out, with no restart by anyone.

**Cause.** Replaced tokens lived only in the memory of one program. The restart after damage ended them too.

**Fix.** Each `exec` hands on the digests that are taken. They still last only while `outgoing.token` lists them, and an
operator's restart still ends them. The patch of 0.9.0 does the same.

**Test.** `test_outgoing_tokens_last_until_they_are_dropped`, in `tests/cluster/test_restarts_that_nobody_chose.py`.
