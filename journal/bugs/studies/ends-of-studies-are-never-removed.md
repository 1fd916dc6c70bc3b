# The ends of studies are never removed

`ends-of-studies-are-never-removed`. A model noted it while giving each study one end. It is open.

**How it shows.** Each study leaves two small notes, its ballot and the tag of its end. No limit erases them.

**Why they stay.** All tries with one `key` give one study, or 404 once it is forgotten. A key is any word and has no
date, and a try may come at any time. A center that has dropped all trace of it cannot tell that try from a first one, and
would give the same ID a second end. So something must stay for each study, as its entry in the audit log does.

**Built, and dropped.** In a lone replica, each start left the ends of earlier runs behind, as their removal would. A
look-ahead with one `key` was done, the replica restarted, and the forecast changed. The repeated call then gave the same
ID a second end, from the new forecast. With the notes it gets 404.

No smaller trace will do. After n studies, the center must tell their keys from all others without a mistake, and keys are
arbitrary words. That takes a number of bits that grows with n. A bound needs keys that carry a date, which is a new
interface and leaves the present keys as they are.

**Weighed, and not built.** The ballot could go, and so could the notes of studies without a key. But a sibling that was
paused may still propose, and nothing in the store removes a note at every replica. The growth would stay linear.

**Test.** `tests/study/test_keys_of_forgotten_studies.py`, which is expected to fail.
