# A minority that returns gets healthy centers blamed

`healed-minority-gets-healthy-centers-blamed` was found by a model tester of the core.

**How it showed.** Of 22 centers with three replicas, 40 ms apart, one did not submit. Replica 0 of each was cut off, and
returned half a second before the first of four deadlines. Six of 16 refusals said `unreachable`, and two named healthy
centers too. None did without the cut, among four centers, or in 0.7.0.

**Cause.** A replica that has its siblings back before a quorum refuses alone, as 20 did. `keep_the_reason_told` then
changes the reason. Such a replica is also its center's only surveyor again while some of its links are still down, and
the surveyors alone can accuse. The simulator showed each cause by itself.

**Fix.** A replica refuses alone only once, for half a second, a majority of its center has been overdue and isolated, and no overdue
sibling has said otherwise. A replica that has surveyed in a sibling's place goes on for 6 s, and a center accuses only if
all its surveyors do. In the surveying centers siblings watch each other from 5 s before the deadline, or a cut that
ended just before the survey went unnoticed.

**What failed.** At first it was enough that no overdue sibling said otherwise. Five returning replicas of the script still
refused alone, probably because their links to the siblings returned one by one.

**Cost.** A center that is really cut off refuses alone only half a second after its overdue replicas have all noticed.

**What is left.** [Links that stay down](partly-linked-minorities-blame-a-center.md) at the surveyors.

**Tests.** `HealedMinority.*`, one for each cause.
