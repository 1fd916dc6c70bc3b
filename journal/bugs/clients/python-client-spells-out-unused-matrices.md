# The Python client wrote out every cell of a sparse matrix

`python-client-spells-out-unused-matrices`. A model tester of the clients and connectors found it.

**How it showed.** A MAT file of 481 kB with an optimal power flow's constraints took 1.9 GB, and was refused as too large a body. The command took it.

**Cause.** The client sends every field as text, for the center to judge, and made each sparse one full first.

**Fix.** A matrix of more than 1,000 columns goes as its kind alone. The center passes it over, names it or refuses it by its name, as the command does.
Narrower ones are still written out, since the released client takes a table that is stored as sparse.

**Test.** `test_a_large_sparse_matrix_is_judged_by_its_name`, which failed without the fix. The tester's script now holds, in 107 MB.
