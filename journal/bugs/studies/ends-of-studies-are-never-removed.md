# The ends of studies are never removed

`ends-of-studies-are-never-removed`. A model noted it while giving each study one end. It is open.

**How it shows.** Each study leaves two small notes, its ballot and the tag of its end. No limit erases them.

**Why they stay.** All tries with one `key` give one study, or 404 once it is forgotten. A key is any word and has no
date, and a try may come at any time. A center that has dropped all trace of it cannot tell that try from a first one, and
would give the same ID a second end. So something must stay for each study, as its entry in the audit log does.

**Weighed, and not built.** The ballot could go, and so could the notes of studies without a key. But a sibling that was
paused may still propose, and nothing in the store removes a note at every replica. The growth would stay linear.

**Test.** `tests/study/test_keys_of_forgotten_studies.py`, which is expected to fail.
