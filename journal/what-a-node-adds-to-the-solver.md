# What a node adds to the solver

**Problem.** On `stitched-62k` the 42 replicas of a running federation used nearly twice the CPU time of `solve_study`.
malloc and free were 9% of it.
