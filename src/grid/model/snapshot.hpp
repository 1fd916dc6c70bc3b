#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/federation.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid {

/// Stored snapshots hold these numbers.
enum class Field : std::uint8_t {
  bus_pd,
  bus_qd,
  bus_gs,
  bus_bs,
  gen_pg,
  gen_qg,
  gen_vg,
  gen_status,
  gen_pmax,
  gen_pmin,
  gen_qmax,
  gen_qmin,
  branch_status,
  branch_tap,
  branch_shift,
  branch_rate_a,
  branch_rate_b,
  branch_rate_c,
  dcline_status,
  dcline_pf,
  dcline_vf,
  dcline_vt,
  gen_regulates,
  switch_status,
  load_p,
  load_q,
  load_status,
  shunt_status,
  shunt_position,
  shunt_g,
  shunt_b,
  tap_position,
  limit_value,
  tie_p,
  tie_q,
  bus_vm_measured,
  branch_p_measured,  ///< Into the from end, or into a tie at this center's end. So is the next.
  branch_q_measured,
  branch_p_to_measured,
  branch_q_to_measured,
  branch_open_end,
  branch_r,
  branch_x,
  branch_g,
  branch_b,
  branch_g_asym,
  branch_b_asym,
  load_p_current,
  load_p_impedance,
  load_q_current,
  load_q_impedance,
  tie_vm,
  tie_pmin,
  tie_pmax,
};

struct Reading {
  Field field{};
  /// A position in the field's table.
  std::int32_t index = 0;
  double value = 0;
};

/// Values that replace a grid's own. They are in order of field and index, so equal content compares equal.
struct Snapshot {
  std::vector<Reading> readings;
};

enum class Coverage {
  study,    ///< Any rows, with no end marker.
  partial,  ///< A center's file: it ends with `end,,,`.
  whole,    ///< The same, and it states every load and every running unit.
};

/// Throws InputError, naming `file_name`, the line and the cause. `physics` says which limits are in use.
Snapshot read_snapshot(std::string_view text, std::string_view file_name, const Grid& grid, Coverage coverage,
                       Physics physics = {});
/// Rows to lay over a snapshot. They are read as for Coverage::study, but the state that they give is not judged.
Snapshot read_changes(std::string_view text, std::string_view file_name, const Grid& grid);
/// Throws InputError, naming `file_name`, if `grid` makes no sense with those readings.
void judge_state(const Grid& grid, const Snapshot& snapshot, std::string_view file_name, Physics physics);
std::string write_snapshot(const Snapshot& snapshot, const Grid& grid, Coverage coverage);

/// `grid` with the snapshot's values in place of its own.
Grid with_readings(Grid grid, const Snapshot& snapshot, Rules rules = Rules::current);
/// The same, and a named model then goes through the topology step.
Grid with_snapshot(Grid grid, const Snapshot& snapshot, Rules rules = Rules::current);

}  // namespace tieline::grid
