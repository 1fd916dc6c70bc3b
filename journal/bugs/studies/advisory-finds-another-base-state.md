# An advisory study finds another base state

`advisory-finds-another-base-state`, found by the model that worked on the views. A model tester of the core saw a
voltage 0.038 pu out in another network, which was not traced.

**How it showed.** In 1 of 250 random networks, a tie was 0.39 MW from the published flow. Two of its three ties are
series capacitors. Of 864 new networks, three more were out, by up to 0.75 MW or 68 Mvar.

**Cause.** There were two. The published state solves the study too, but with a stand-in the network can have further
roots, and the solve began at the models' voltages. And a plant behind a series capacitor got no condenser. Where it
alone held a voltage, the published state looked unregulated, so the solver preferred another.

**Fix.** Each present center starts from its stored state of the latest solution, with its plants' limit states, and the
absent center's ties from the equivalent's voltages. A plant behind a capacitor gets a condenser of negative stiffness.

**What failed.** Either alone. The condenser alone put the first network's tie 2.5 MW out. The start alone cured the
three new networks, and left the first as it was.

**Result.** On 1,091 further networks, all 2,661 studies had the asker's ties within 0.1 MW and Mvar, and its voltages
within 0.001 pu. No verdict or lost load differed, and 298 of 99,753 solved outages were `undetermined`.

**Cost and limits.** A request to join says that the study is advisory, and each center opens its area twice. A center
starts from its model if that or its joined nodes have changed, or if it runs 0.7.0.

**Test.** `test_the_base_case_is_kept` in `tests/study/test_estimates_of_random_networks.py`.
