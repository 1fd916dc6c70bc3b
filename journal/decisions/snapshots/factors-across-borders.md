# Factors across borders

> How does each center get the derivatives of one center's flow by its own controls, while every model stays at home?

## The problem

Nothing said which units relieve an overload, or that one's own give only half of what is needed. Trying them one by one took a study each.

## Options

| Design | Cost | Why not |
|---|---|---|
| A study for each control. Not built | 0.6 s each, for thousands of controls | The solver's tolerance drowns a small step, as the test below found |
| The base case's equivalents, with the outage at its owner. Not built | No new message | Wrong wherever the outage switches a neighbour's plants or darkens anything, which is when relief is wanted |
| An iteration on the transposed system, area by area. Not built | A round trip for each step, and again for each row of a plan | |
| **Each area gives its Schur complement at the state after the outage, and the asker solves** | One exchange, asked for together with the base, so it adds half a round trip | |

With the last, the asker can make any number of forward and transposed solves at home, which the plan needs. A neighbour has no weights of its
own, so the multipliers of its X-nodes give all its factors. It keeps only those, and works the factors out when they are read. So does the asker, which
takes 0.1 s at 20,000 buses.

Every state is rebuilt as for a read. So outages of the lanes, of the bounds and of the general path, splits, open ties and both stages all take one way.

**The transposed boundary system needed no new algebra.** Transposed, it has a line of solutions along the loss factors. `BoundaryLu` on the
transposed parts, with a common turn in place of the slack's column, finds one point of it, and the slack's equation then moves along the line. A dense LU
would have done for 480 ties, but not for thousands.

A tap or a shift only changes the voltage that the line's from end sees, so its derivative is that of the line's flows by that voltage. That also holds for
tapped ties, whose halves are built in three different ways.

## What the test found

`tests/solver/relief_test.cpp` compares every center's factors with central differences on random networks, plain and named, cut at random.

- At first the differences came from the divided solve, and 13 of about 2,900 were out by up to 0.015. That was no fault of the factors: a tie may miss by 1e-4 pu, and
  the step was 0.004. They now come from the network as one area, with one more Newton step. That also made the test 4 times as fast.
- One was real: a scheme scaled a load to 70%, so its factor was 70% of its bus's. Loads and shunts that a fired scheme works now go through the scheme's own code, by a difference.
- Two of 40,000 were rows under a thousandth of the largest, which may be left out. The test now allows for that.

With `TIELINE_RELIEF_SEEDS=150`, on 1,200 networks, all of 39,528 factors agree to 0.002 of a pu for a pu, or to 0.2% where they are larger. Of the reliefs, 537 were after outages that darken
buses, 434 after outages that open ties, and 85 in a settled stage with moved devices. The test skips a control whose step passes a kink or is strongly curved.

## Left

A MATPOWER case loses the mark of a transformer whose ratio is 1, so every branch without charging gets a row for `tap`. A shifter that stands at 0 there gets none for `shift`.
