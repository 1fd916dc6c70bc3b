# A line of almost no impedance got every solved export refused

`zero-impedance-line-gets-every-export-refused`. A model that tested the cure of `diverged-export-gives-outsiders-false-flows` found it. That cure had brought it.

**How it showed.** A solved RAW file had a bus coupler of 0.0001 pu beside a tie to a non-member. The feed refused it as unsolved.

**Cause.** The solver that wrote the file had merged the coupler's ends. The balance read 0 MW off their equal voltages.

**Fix.** Such a branch's flow is unknown, like that of a branch with no impedance at all, so its ends are not judged.

**Test.** `test_a_line_whose_ends_a_solver_has_merged_spoils_no_ties_flow`.
