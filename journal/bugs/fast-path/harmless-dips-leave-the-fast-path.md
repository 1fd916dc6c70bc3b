# Harmless dips leave the fast path

Bug `harmless-dips-leave-the-fast-path`, a regression. A model tester of the verdicts showed it as `strained-snapshot-loses-outages-to-the-clock`: over 120 solvable outages were `undetermined`.

**How it shows.** On one machine `strained-62k` went from 2 s to as much as 14 s, a fresh strained study from 1.9 s to 26.8 s, and `members-120` from 6.8 s to 21.7 s. In another fresh
study, 46 of 300 outages take the general path, where one did.

**Cause.** [The cure of shallow dips](../hard-outages/a-nose-hides-in-a-dip.md) hands on every outage that dips by 0.0001 pu within reach of an area that seems near a nose. That is shown
for `members-120`. The other studies were not bisected.

**Wrong guess.** I landed the cure knowing its price on `members-120`, and expected to win that back. It had been priced on first snapshots alone, and on no fresh study. It stays, since
undoing it would bring back two wrong answers. A remedy must weigh each dip's depth against the distance to the nose.

**Fix.** The same two bits cross. An area now says that it is near a nose only if a dip of 0.004 pu at its ties, the most that can pass unremarked, would take a bus a quarter of the way there.

| Study | What raised the alarm | Now |
|---|---|---|
| `strained-62k`, snapshot 6 | Two buses with a magnification of 4.14, which made 226 outages hard | Plants shield them: they follow the ties by 0.07. A plant counts as a shield only if such a dip takes under half of its reserve |
| Its links | The same buses. The 30 outages that were left took 659 exchanges | The same weighing at both ends, and the area's own dip against 0.03 / m² |
| `case2383wp` | Any sag of a tenth in the owner's area | The base case's figure times the square of how slowly the outage converged |
| `members-120` | One member's last plant had 0.02 pu left | That counts only where fewer than four other areas hold their voltage firmly |

**Not chosen.** Another public pair of thresholds only moves the cliff. Counting every dip of 0.001 pu would allow a magnification of 5.5, and make about thirty more outages hard.

**Limits.** A weak bus right beside a tie still makes every shallow dip count.

**Test.** `test_harmless_dips_make_no_outage_hard`.

**The slow snapshots that remain** were traced with the benchmark's fifth snapshot, at seeds 1 and 3. There dozens of buses of area 11 have a magnification near 6, and follow their ties by up to 3.
A dip of 0.002 pu would matter, so that alarm is true. It makes about 190 more outages hard, at 13 exchanges each. One bit cannot tell a neighbour that dips of 0.0001 pu are still harmless, and a second would let more cross.
