# Harmless dips leave the fast path

Open bug `harmless-dips-leave-the-fast-path`, a regression.

**How it shows.** On one machine `strained-62k` went from 2 s to as much as 14 s, a fresh strained study from 1.9 s to 26.8 s, and `members-120` from 6.8 s to 21.7 s. In another fresh
study, 46 of 300 outages take the general path, where one did.

**Cause.** [The cure of shallow dips](../hard-outages/a-nose-hides-in-a-dip.md) hands on every outage that dips by 0.0001 pu within reach of an area that seems near a nose. That is shown
for `members-120`. The other studies were not bisected.

**Wrong guess.** I landed the cure knowing its price on `members-120`, and expected to win that back. It had been priced on first snapshots alone, and on no fresh study. It stays, since
undoing it would bring back two wrong answers. A remedy must weigh each dip's depth against the distance to the nose.

**Test.** `test_harmless_dips_make_no_outage_hard`, which is expected to fail.
