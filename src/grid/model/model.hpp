#pragma once

// Networks in the units of a MATPOWER file: MW, MVAr, degrees, and per-unit impedances on `base_mva`.

#include <array>
#include <complex>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tieline::grid {

/// A position in a `buses` vector. Users see `Bus::number` instead.
using BusIndex = std::int32_t;

inline constexpr std::int32_t no_row = -1;

/// The tables of a model. Positions in `branch` run over a grid's branches followed by its ties, and a DC line's is
/// that of its first terminal. A MATPOWER case has no table after `tie`.
enum class Table : std::uint8_t {
  bus,
  gen,
  branch,
  dcline,
  tie,
  substation,
  voltage_level,
  transformer,
  switchgear,
  load,
  shunt,
  shunt_step,
  curve,
  limit,
  tap,
  tap_step,
  scheme,
  action,
};
inline constexpr std::size_t table_count = raw(Table::action) + 1;

enum class BusType { pq = 1, pv = 2, reference = 3, isolated = 4 };

struct Bus {
  std::int64_t number = 0;
  BusType type = BusType::pq;
  double pd_mw = 0;
  double qd_mvar = 0;
  double gs_mw = 0;
  double bs_mvar = 0;
  std::int32_t area = 1;
  double vm_pu = 1;  ///< With `va_deg`, the stored voltage: a starting point, which may be flat or stale.
  double va_deg = 0;
  double base_kv = 0;
  std::int32_t zone = 1;
  double vmax_pu = 1.1;
  double vmin_pu = 0.9;
  /// Of several reference buses in one island, the lowest rank gives the angle. Centers cannot compare their rows.
  std::int32_t reference_rank = 0;
  bool hidden = false;           ///< No equipment, such as a transformer's star point. Its going dark is no islanding.
  double impedance_load_mw = 0;  ///< Not stored. The part of `gs_mw` that the topology step has made of loads.
  std::complex<double> current_load_mva;  ///< Not stored. The part of `pd_mw` and `qd_mvar` that goes with the voltage.
  double infeed_mw =
      0;  ///< Not stored. What the negative ones make, among the loads that the topology step has summed.

  bool operator==(const Bus&) const = default;
};

struct UnitControl {
  BusIndex regulated_bus = no_row;  ///< Its own.
  double key = 0;
  double slope_pu = 0;
  bool compensator = false;
  bool converter = false;
  bool dc_end = false;       ///< Its name is the public one of a DC line, whose other end may be a member's.
  std::int32_t plant = 0;    ///< Units with the same one, other than 0, have one key between them.
  std::int32_t pool = 0;     ///< Likewise, one range of real power.
  std::int32_t dc_line = 0;  ///< If not 0, it stands for the converter of that line at its bus, while the line is off.

  bool operator==(const UnitControl&) const = default;
};

/// Limits may be infinite.
struct Generator {
  std::int32_t element = 0;  ///< The 1-based row that names it in files and results.
  BusIndex bus = 0;
  double pg_mw = 0;
  double qg_mvar = 0;
  double qmax_mvar = 0;
  double qmin_mvar = 0;
  double vg_pu = 1;
  bool in_service = true;
  double pmax_mw = 0;
  double pmin_mw = 0;
  bool regulates = true;       ///< If not, it keeps `qg_mvar` on any type of bus.
  UnitControl control;         ///< Not stored. The topology step takes it from the equipment.
  bool always_shares = false;  ///< Not stored. It shares the slack whatever its output, as at a reference bus.
  bool keeps_output = false;   ///< Not stored. The topology step has found that it shares no slack.
  bool is_outsider = false;    ///< Not stored. The topology step has added it for the network behind a tie.
  /// Not stored. If it is finite, the slack takes the unit that far, and its PMAX only weighs its share.
  double most_mw = std::numeric_limits<double>::infinity();
  /// Not stored. It has no limit that the shared slack would reach only beyond these. See study/slack_bound.hpp.
  double least_limited_slack = -std::numeric_limits<double>::infinity();
  double most_limited_slack = std::numeric_limits<double>::infinity();

  [[nodiscard]] BusIndex regulated_bus() const { return control.regulated_bus == no_row ? bus : control.regulated_bus; }

  bool operator==(const Generator&) const = default;
};

/// 0 means none.
struct Ratings {
  double a_mva = 0;
  double b_mva = 0;
  double c_mva = 0;

  bool operator==(const Ratings&) const = default;
};

/// A pi section behind an ideal transformer at the from end. The impedance may be zero.
struct Circuit {
  double r_pu = 0;
  double x_pu = 0;
  double b_pu = 0;
  Ratings ratings;
  double tap = 1;  ///< Never 0: readers turn MATPOWER's sentinel into 1.
  double shift_deg = 0;
  bool in_service = true;
  double g_pu = 0;       ///< Iron losses, which the ends share as they do the charging.
  double g_asym_pu = 0;  ///< What the to end has more, also counted double.
  double b_asym_pu = 0;
  bool is_switch = false;  ///< Not stored. The topology step has kept a switch as this branch.
  bool is_gauge = false;   ///< Not stored. Such a branch that only bears a switch's limits.

  [[nodiscard]] std::complex<double> shunt_pu(bool at_from_end) const {
    return {(g_pu + (at_from_end ? 0 : g_asym_pu)) / 2, (b_pu + (at_from_end ? 0 : b_asym_pu)) / 2};
  }
  [[nodiscard]] bool has_only_charging() const { return g_pu == 0 && g_asym_pu == 0 && b_asym_pu == 0; }
  std::array<double*, 4> shunts() { return {&b_pu, &g_pu, &g_asym_pu, &b_asym_pu}; }

  bool operator==(const Circuit&) const = default;
};

struct Branch {
  std::int32_t element = 0;
  BusIndex from = 0;
  BusIndex to = 0;
  Circuit circuit;

  bool operator==(const Branch&) const = default;
};

/// One center's half of a tie, from its own bus to the X-node at the midpoint.
///
/// `circuit` holds the whole tie's r, x and b. The half has (r + jx) / 2 in series, its end's shunt at its own bus and
/// nothing at the X-node. Its tap and shift stand at its own bus; at the to end they are 1 and 0.
struct HalfTie {
  TieId id{};
  std::int32_t element = 0;  ///< Shares its number space with the branches.
  CenterId peer{};
  BusIndex bus = 0;
  bool from_end = true;
  double base_kv = 0;  ///< Of the X-node.
  Circuit circuit;
  bool own_half = false;  ///< Instead, `circuit` is this center's own pi section, from its bus to the X-node.

  bool operator==(const HalfTie&) const = default;
};

enum class DcEnd { unstated = -1, to = 0, from = 1 };

/// One end of a DC line. The other end has the same `element`, in this grid or at `peer`; a terminal with neither is an
/// injection on its own.
struct DcTerminal {
  std::int32_t element = 0;
  BusIndex bus = 0;
  double p_mw = 0;  ///< Into the bus, as is `q_mvar`.
  double q_mvar = 0;
  bool in_service = true;
  CenterId peer{};  ///< 0 for none.
  DcEnd end = DcEnd::unstated;
  double vm_pu = 0;  ///< The voltage that it holds within its reactive range. At 0 it keeps `q_mvar`.
  double qmin_mvar = 0;
  double qmax_mvar = 0;
  double loss0_mw = 0;  ///< Of PF, the to end gets PF - loss0_mw - loss1 * PF.
  double loss1 = 0;
  /// Not stored. The solver sets it to the number by which peers know the line, if it leaves its piece of the area.
  std::uint32_t link = 0;
  std::int32_t unit = 0;  ///< If not 0, the `element` of the generator that has this end's power, and is lost with it.
  bool is_switched_off = false;  ///< Not stored. Its bay is cut off, though its line is in service.
  bool is_alone = false;         ///< Not stored. The other end is switched off, so it gives only reactive power.

  /// PF: what the from end draws.
  [[nodiscard]] double flow_mw() const { return end == DcEnd::to ? (p_mw + loss0_mw) / (1 - loss1) : 0 - p_mw; }
  void set_flow(double pf_mw) { p_mw = end == DcEnd::to ? pf_mw - (loss0_mw + loss1 * pf_mw) : 0 - pf_mw; }

  bool operator==(const DcTerminal&) const = default;
};

enum class FlowUnit : std::uint8_t { mva, ampere, mw };

/// The flow at one end of a branch may stay at `value` or below for `duration_s`.
struct FlowLimit {
  std::int32_t element = 0;
  std::int32_t branch = 0;  ///< A position in Table::branch.
  bool at_to_end = false;   ///< A half tie's bus is its from end. Its to end counts only while it has no peer.
  FlowUnit unit = FlowUnit::mva;
  double value = 0;  ///< 0 or infinite for none.
  double duration_s = std::numeric_limits<double>::infinity();
  bool outages_only =
      false;  ///< The base case ignores it. After an outage, it replaces the others of its end and unit.
};

/// Not stored. The solver adds one, with a bus of its own, for each bus that a group of plants may regulate.
struct Controller {
  BusIndex bus = 0;
  BusIndex regulated = 0;
  std::vector<BusIndex> path;  ///< In order: the buses between the plants and that one.

  bool operator==(const Controller&) const = default;
};

struct Equipment;
struct Names;
struct Placement;
struct Selection;

/// A whole study case, which has no `ties`, or one center's part of it.
struct Grid {
  double base_mva = 100;
  std::vector<Bus> buses;
  std::vector<Generator> generators;  ///< In order of `element`, as are the branches.
  std::vector<Branch> branches;
  std::vector<HalfTie> ties;  ///< In order of `id`.
  std::vector<DcTerminal> dc_terminals;
  std::vector<Controller> controllers;
  double working_base_mva = 100;       ///< Not stored. The solver sets it to the base that it works on.
  std::vector<FlowLimit> limits;       ///< They hold beside the circuits' ratings.
  std::shared_ptr<const Names> names;  ///< Null if nothing has a name.
  /// Only in a named model, whose `buses` are nodes. The solver is given what grid/model/topology.hpp makes of it.
  std::shared_ptr<const Equipment> equipment;
  /// Not stored. In what the topology step has made of a model with taps, shunts or schemes. See grid/model/moves.hpp.
  std::shared_ptr<const Placement> placement;
  std::shared_ptr<const Selection> part;  ///< With a placement, if this is only a part of that grid.
};

struct TableRow {
  Table table = Table::bus;
  std::int32_t position = 0;

  auto operator<=>(const TableRow&) const = default;
};

/// A tap changer or shunt takes a position, or a scheme fires. A list of them is in the order in which they happened.
struct Move {
  TableRow device;
  std::int32_t to = 0;
};

/// Elements that are lost together, as positions in a Grid's vectors.
struct Outage {
  std::string id;
  std::vector<std::int32_t> branches;
  std::vector<std::int32_t> ties;
  std::vector<std::int32_t> generators;
  std::vector<std::int32_t> dc_lines;  ///< Each by its first terminal.
  /// In a named model: busbars, switches, loads, shunts and schemes. The topology step leaves only the schemes.
  std::vector<TableRow> further;
  /// Not stored. The branches and generators that the topology step has added, because those schemes trip them.
  std::vector<TableRow> tripped;
};

/// What a center registers as one model version.
struct Model {
  Grid grid;
  std::vector<Outage> outages;
};

}  // namespace tieline::grid
