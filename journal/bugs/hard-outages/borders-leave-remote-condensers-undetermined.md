# The borders leave an outage among remote condensers undetermined

> Still open.

`borders-leave-remote-condensers-undetermined`, found by a model that compared cuts of small named models. 0.9.0 has it too.

**How it showed.** Seven buses, all between 0.97 and 1.02 pu. A condenser at QMAX regulates a bus of its own center, which it reaches only through the neighbour.
The neighbour's outage takes it off its limit. One center says `solved` and `connected`, and two say `undetermined`.

**Cause.** With the X-nodes held, that plant cannot move its regulated bus at all. Its area is singular while it regulates, and only the floor under its
[pivot](../../decisions/controls/a-group-is-one-plant.md) gives an equivalent. A build that printed each step showed that Newton's method does not mind: lockstep follows the whole curve, and reaches a root.
Two later tests do mind, since both begin with each area held at its X-nodes:

- **No link passes the switch,** at a share of 0.23. The area says that its plants' response `is_singular` for each link that has an end beyond it, so the chain stops there.
- **The root is taken for a lower one,** so it is not even published as not `connected`. The five signs agree. But one mode of the boundary has the stiffnesses 1, 0.50, 0.20, 0.047 and -0.002,
  which looks like a nose. It is probably the floor's own mode, and no property of the network.

**Why it is not cured.** No cure was built. The second test is all that keeps a lower root from being published, and excusing a mode that ends near zero would also excuse real noses.
An area could instead test such a group as if it stood at a limit, and leave its regulation to the boundary system. That needs a new message, and the audits in cuts.

**Wrong guess.** That the equivalent of such an area is too ill-conditioned to solve with. The state after the outage, as a base case, is published alike in both cuts. In two centers its test of the branch meets the same mode, again and again, so the fault also costs exchanges there.

**Test.** `test_regulation_through_a_neighbour.py`, marked as open in two centers.
