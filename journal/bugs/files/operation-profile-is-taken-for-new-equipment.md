# A cycle's export with a CGMES 3 Operation profile is refused

A model tester, whose part was "public reports", found `operation-profile-is-taken-for-new-equipment`. A cycle's export
with a CGMES 3 Operation profile is taken for new equipment and refused.

## Cause

The profile's name was taken for that of CGMES 2.4, which has the nodes.

## Fix

That of CGMES 3 is passed over. That of 2.4 is kept beside the EQ.

## Test

`test_files_without_a_network_change_nothing` and `test_the_nodes_of_cgmes_2_may_be_a_file_of_their_own`, in
`tests/importer/test_cgmes.py`.
