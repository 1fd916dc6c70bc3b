# A neighbour's devices left a solvable stage undetermined

Bug `devices-in-two-islands-leave-a-stage-undetermined`. A model found it while it made `RandomDevices.TheCutMakesNoDifference` check its own excuse.

**How it showed.** The test let one outage in 200 differ between a cut and the whole network, and blamed the edges of bands. The only one that differed, `branch-6` of seed 100000088, still did with every edge moved. It was solved in one area, and `undetermined` in the cut.

**Cause.** The outage reaches two islands, and a neighbour moved a device in each. It does that in two answers, and a round could follow only one. So the owner gave up, which the manual did not say.

**Fix.** The owner names the round once for each answer, and the area joins what its devices did in them. That also keeps the mark of a hunting device in an island where nothing else moved. The owner joins the outlines that schemes changed in either. No field is new, and it applies from the rules of 0.8.

**A second cause.** Seed 100000508 had five more. A neighbour's scheme parted its area into two pieces that both stayed tied. That renamed the piece of a DC terminal, which was taken for the loss of the line. The owner now reads the terminal's piece from the changed outline.

**Wrong guesses.** I first took both cases for the limits of schemes that the manual lists. And moving the edges made three of the five agree, since the relay then did not fire. So the test never lets an edge excuse `undetermined`.

**Cost.** About 30 bytes in a question for each further island.

**A lead.** `generator-5` of seed 100000319 is `undetermined` in its cut, where the test's harness asks another replica in every exchange. With one replica it is solved. I suspect that its exchanges outgrow the 2 MB of questions that are kept for a sibling. It was not tried on real replicas.
It [no longer shows](../../decisions/testing/five-leads-in-the-solver.md).

**Test.** `test_a_neighbours_relays_act_in_two_islands_at_once`, and `RandomDevices.TheCutMakesNoDifference`.
