# A long absence

> What can an estimate still know of a center that has been away for an hour?

**The problem.** The stand-in stayed as the last solution had it. After an hour of rising load, estimates missed 14% of the
violations, and a unit that tripped inside the absent center went unseen. The ties on its list were not studied at all, though
their loss matters most to its neighbours.

**What is still known.** The neighbours measure the ties at their own ends. Snapshots could carry that already, for the check of the data.

**Options.** Adding the gaps to the equivalent's flows does not close them: the equivalent is stiff, so most of an added flow returns
through its own other ties. Solving for the additions needs the present centers' joint response, which the conductor does not hold
in one place. So the base case is solved with a *loose* stand-in, at 3% of its stiffness, that draws the measured flows. With none, centers that
meet only through the absent one would fall apart. Then the true equivalent is moved to those voltages and flows, so outages see its full stiffness.
One loose solve left 6 MW and 11 Mvar of a gap of 245 MW on four buses, so there are two. Gaps within 10 MW and 2% start no fit, so an
ordinary estimate costs no more than before. If a fit has no solution, the estimate is the unfitted one, and its caution says how far off that is.

`bench.advisory --rise 0.04`, with each of 14 centers absent in turn on 10,000 buses, and meters that err by 1%:

| | Not measured | Measured |
|---|--:|--:|
| Violations not listed, of 271 | 19 | 13 |
| Violations missed in outages that are called `estimated` | 12 of 162 | 0 of 96 |
| Base case: tie flow at the median and the 99th percentile, MW | 0.9, 22 | 0.3, 14 |
| Severe outages: loading at the 99th percentile, points | 1.4 | 0.85 |
| Outages left `undetermined` | 29% | 42% |

The last row is the price. The fitted ties stand where they truly are, which is further from anything that the last solution has proved.

On 62,000 buses the same rise, with three centers absent in turn, left tie flows 15 MW off at the 99th percentile, and 1 MW with
measurements. With `--trip area-1`, which takes its largest unit, the ties were up to 85 MW off, 124 of 239 violations were missed and 311 were false.
With measurements that is 0.8 MW, none and 17. Each figure is from one run.

The rise is a gentle test there, since the absent center's outputs rise with its loads. With five centers in turn, 46 of 2,393 violations were not listed,
and 37 with measurements. But none of those 37 is over 0.05% beyond its limit. `--draws-more` raises the absent center's loads by another 4%, so that its ties must change:

| 62,000 buses, violations not listed | Of | Not measured | Measured |
|---|--:|--:|--:|
| Without `area-1` | 129 | 18 | 1 |
| Without `area-3` | 53 | 0 | 0 |
| Without `area-5` | 2,132 | 202 | 9 |

Without `area-3`, the measurements leave 2,667 of 2,681 outages `undetermined`, against 137. Their violations are still listed. That was not traced.

**Time.** With one of those 14 centers dead and all on three cores, every center had its estimate 5.5 s after the first submission. A solution took 3.2 s.
That run had no measurements. A fit adds three base cases, which we did not time.

**Its ties.** The last solution's states show a neighbour which of its own ties each of the absent center's outages took. It adds those
to its list for the automatic study. Nothing new crosses for that. Outages inside the absent center cannot be studied by anyone.

**Not done.** The equivalent's Jacobian is not fitted, since one state cannot show it. A meter that is wrong is followed, if the
result has a solution. Its own center is then told that its data do not fit.

**Tests.** `tests/study/test_long_absence.py`, and `IsFittedToItsMeasuredTies` among failing replicas.
