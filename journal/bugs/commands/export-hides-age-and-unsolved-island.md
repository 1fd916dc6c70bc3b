# export hid a solution's age, and an island with no solution

`export-hides-age-and-unsolved-island`. A model tester of the clients and connectors found it.

**How it showed.** An area with no solution was exported with 0 MW everywhere and no violations, and nothing said so or that the
solution was three hours old. `Client.contingencies()` had no age either.

**Cause.** The API wrote `null` only for voltages. `export` and the client dropped the fields that tell.

**Fix.** A public tie says whether it is `unsolved`, and `show` and the console call such a tie
unsolved. `export` prints the age and `show`'s warnings, writes `solution.csv` and `unsolved_buses.csv`, and heads a case with both. The
client's frame has `attrs`.

The first fix made every power in such an island `null`. That broke a checker written against `3433e12`, and the interface promises numbers, so it was undone.

**Test.** `test_an_island_with_no_solution_is_marked_and_an_export_says_so`.
