# Filing the importer's and the commands' tests by subject

> Where did each test go, and was anything lost?

Many files recorded one day's finds, under names such as `test_rare_states.py`, and borrowed their helpers from each other: 46 imports from
other test files in `tests/importer`. Nobody could tell where a new test of DC lines belonged.

**Done.** A script moved each function whole, with the helpers that it reaches. Those of several subjects are in `sample_networks.py` and `assessing.py`.
`promised` became `assert` wherever no bug is open, and the labels `trigger` and `control` went. Before and after, the same tests are collected, and
the sources have the same constants and comparisons, each as often. Eight tests got a name that makes sense among their new neighbours.

The importer that reads files without a federation now lasts for a worker's session. While it lasted for a module, each of those started one,
at 1.4 CPU-s, and all its tests had to run on one worker.

**Not done.** A folder of data for each test, with one runner. Most cases are one line that changes a small network, which a folder would
turn into a whole file and a whole expected model.

Older pages of this journal name the old files.

| Was in `tests/importer` | Is in |
|---|---|
| `test_beyond_the_first_export.py` | `test_feed.py`, `test_plants.py` |
| `test_borders_and_old_exports.py` | `test_dc_lines.py`, `test_borders.py`, `test_feed.py` |
| `test_dark_outsiders.py` | `test_flows_to_outsiders.py` |
| `test_dc_lines_between_members.py` | `test_dc_lines.py` |
| `test_edges_of_borders.py` | `test_idle_members.py`, `test_cycles_equal_fresh_imports.py`, `test_parallel_ties.py` |
| `test_feed_goes_on.py` | `test_feed.py` |
| `test_feed_through_an_upgrade.py` | `test_upgrades.py` |
| `test_files_that_end_at_the_border.py` | `test_changes_of_power.py`, `test_dc_lines.py`, `test_flows_to_outsiders.py`, `test_idle_members.py`, `test_parallel_ties.py` |
| `test_gaps_in_an_sv.py` | `test_flows_to_outsiders.py` |
| `test_lists_of_load_changes.py` | `test_changes_of_power.py`, `test_con_files.py` |
| `test_lost_in_import.py` | `test_changes_of_power.py`, `test_limits.py`, `test_borders.py`, `test_default_outages.py`, `test_dc_lines.py`, `test_iidm.py`, `test_own_area.py` |
| `test_lost_limits_and_orders.py` | `test_limits.py`, `test_borders.py`, `test_changes_of_power.py`, `test_cgmes.py`, `test_dc_lines.py`, `test_default_outages.py` |
| `test_moved_loads.py` | `test_changes_of_power.py` |
| `test_namesakes_and_mixed_loads.py` | `test_parallel_ties.py`, `test_changes_of_power.py`, `test_rated_switches.py`, `test_cycles_equal_fresh_imports.py` |
| `test_new_federation.py` | `test_upgrades.py` |
| `test_pockets_and_fixed_plants.py` | `test_pockets.py`, `test_changes_of_power.py`, `test_plants.py` |
| `test_pockets_fed_by_outsiders.py` | `test_pockets.py` |
| `test_pooled_machines.py` | `test_plants.py` |
| `test_rare_states.py` | `test_dc_lines.py`, `test_rated_switches.py` |
| `test_raw_meanings.py` | `test_raw_records.py`, `test_con_files.py`, `test_own_area.py` |
| `test_raw_plants.py` | `test_plants.py` |
| `test_rawx_equipment.py` | `test_raw_records.py` |
| `test_running_feed.py` | `test_feed.py` |
| `test_side_effects_of_imports.py` | `test_rated_switches.py`, `test_changes_of_power.py`, `test_dc_lines.py`, `test_parallel_ties.py`, `test_plants.py`, `test_upgrades.py`, `test_cycles_equal_fresh_imports.py` |
| `test_small_loops_of_switches.py` | `test_rated_switches.py` |
| `test_solved_voltages_of_later_exports.py` | `test_flows_to_outsiders.py` |
| `test_stated_controls.py` | `test_cgmes.py`, `test_default_outages.py`, `test_rated_switches.py`, `test_raw_records.py` |
| `test_switched_bays.py` | `test_idle_equipment.py`, `test_rated_switches.py` |
| `test_ties_that_open_at_one_end.py` | `test_cycles_equal_fresh_imports.py` |
| `test_ucte_columns.py` | `test_ucte.py` |
| `test_unusual_files.py` | `test_dc_lines.py`, `test_forms_of_files.py`, `test_con_files.py`, `test_parallel_ties.py` |

| Was in `tests/cli` | Is in |
|---|---|
| `test_backups_of_lagging_replicas.py`, `test_verify_beside_a_slow_disk.py` | `test_backups_and_archives.py` |
| `test_moving_one_of_two_replicas.py` | `test_moves_and_authorities.py` |
| `test_newcomers_that_cannot_serve.py`, `test_settings_of_new_machines.py` | `test_growth.py` |
| `test_operators_commands.py` | `test_founding_commands.py`, `test_backups_and_archives.py`, `test_moves_and_authorities.py` |
| `test_replay_with_a_slow_center.py` | `test_replay.py` |
