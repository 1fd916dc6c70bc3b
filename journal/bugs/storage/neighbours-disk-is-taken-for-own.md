# A replica ran on another center's data folder

`neighbours-disk-is-taken-for-own`, found by model testers of the operator's tools and of the core's protocols.

The replica was healthy at once. Its siblings took over the neighbour's model, and the neighbour's retention erased five
of their six solutions. The ledger is the same in both centers, so no comparison of histories could notice.

A folder now names its owner. One that a released version wrote is known by the salt of its models. Either way the start
is refused with exit code 2. See [the main entry](stray-disk-poisons-its-siblings.md) for the rule and its cost.

Tests: `test_a_folder_of_another_federation_or_center_is_refused` in `tests/cluster/test_stray_disks.py`, and
`test_a_neighbours_folder_is_refused_although_it_names_no_owner` on the data of each release.
