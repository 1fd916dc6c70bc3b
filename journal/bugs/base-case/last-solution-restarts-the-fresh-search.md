# The search from the last solution could restart the fresh one

Bug `last-solution-restarts-the-fresh-search`, a lead from a model's reading of the solver's fixes. A regression from [running a base case's searches side by side](unsolvable-minor-island-refuses-the-snapshot.md).

**Cause.** All searches of a base case shared one `SlackEnds`. If the one from the last solution came near an end of the slack's range, it stopped the others, and the solve began again.
So an earlier snapshot could add dozens of exchanges to a base case that needed no help from it, and make it `late` between distant centers.

**How it showed.** In the simulator only. Some 1,400 solves of random networks that take over 32 exchanges were each run after another snapshot. In two, of seed 84000047 with a quarter of
its headroom, the restart came sooner: 145 and 148 exchanges for a first solve's 149. With the fix both take 149. None was refused, and their roots were not compared.
Altered answers, which tell that search a narrow range, show the needless restart: 108 to 121 exchanges for 68 to 71.

**Fix.** That search has ends of its own. They count, as its result does, only if the fresh searches end with no solution and need no restart themselves.

**Cost.** Where it does count, the restart comes after the fresh searches have ended, as it did before they ran side by side.

**Test.** `ASearchFromTheLastSolution.RestartsNoSearchThatSucceedsWithoutIt`, which fails without the fix.
