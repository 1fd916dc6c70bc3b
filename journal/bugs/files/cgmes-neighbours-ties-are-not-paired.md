# Two neighbours on one CGMES boundary set get no ties if only one exports nodes and breakers

A model tester, whose part was "public reports", found `cgmes-neighbours-ties-are-not-paired`. Two neighbours on one
CGMES boundary set get no ties if only one exports nodes and breakers.

## Cause

The public name was that of whichever of the point's two nodes the file used.

## Fix

In CGMES 2.4 it is always that of the topological node, and a repeated name gets the identifier too. A charter with the
other name keeps its tie: the running importer reads the charter, and a single import writes `former_boundary`, which
the center resolves at registration.

## Test

`test_neighbours_name_a_point_alike_with_nodes_and_with_buses` and `test_two_points_of_one_name_are_told_apart` and
`test_a_charter_keeps_a_tie_that_it_knows_by_the_points_other_name`, in `tests/importer/test_borders.py`.
