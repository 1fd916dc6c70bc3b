# A pocket with a small net infeed lost its overloads

`pocket-with-a-small-infeed-hides-an-overload`. A model that tested the cures for 0.10.0 found it. No release had it.

**How it showed.** A town of 100 MW had a wind farm of 95, and one boundary point that delivered 5. The farm's outage was a `shortfall`, without
the overload of the infeed. With the farm at 105 MW it was solved.

**Cause.** [The bound on a point of unknown size](../../decisions/files/megawatts-make-pockets.md) was 2.5 times its net flow, here 12.5 MW.
Embedded generation brings that flow near zero, however strong the network behind it.

**Fix.** The points that deliver share the part's own generation, negative loads included, in proportion to their flows. Each may give 2.5 times
its flow and that share. So the bound hardly moves with the wind.

| Not chosen, and not built | Against |
|---|---|
| No bound, or the gross load, for a lone point | A second point with a trickle would bring the bug back |
| All of the generation added to each point | Beside a large farm, a point of 5 MW would replace one of 100, which hides a blackout |
| The line's rating | The overload that is sought would be a `shortfall`, and not every line is rated |

**Cost.** A lone point with only a small plant behind it is taken to replace the pocket's generation, as in 0.9.0. The file cannot tell.

**Test.** `test_points_replace_a_pockets_own_generation_but_no_far_greater_point` in `tests/importer/test_sizes_of_outsiders.py`.
