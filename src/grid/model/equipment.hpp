#pragma once

// What a named model has beyond a MATPOWER case. docs/formats.md gives the meaning of each field, and
// grid/model/schema.cpp its name in files. A field that refers to another row holds its position, or `no_row`.

#include <cstdint>
#include <string>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

/// A substation, or a transformer of three windings.
struct Group {
  std::int32_t element = 0;
};

struct VoltageLevel {
  std::int32_t element = 0;
  std::int32_t substation = no_row;
};

struct NodeDetail {
  std::int32_t voltage_level = no_row;
  bool busbar = false;
  bool bay = false;        ///< Its devices are off while closed switches join it only to other such nodes.
  bool by_output = false;  ///< Its units are off while they make nothing and hold no voltage.
};

enum class OpenEnd : std::uint8_t { none, from, to };

struct BranchDetail {
  std::int32_t transformer = no_row;
  OpenEnd open_end = OpenEnd::none;  ///< Not stored. Only a snapshot states it.
};

struct TieDetail {
  std::int32_t transformer = no_row;
  std::string boundary;  ///< The X-node's public name, which finds the tie's `id`, `peer` and `from_end`.
  double agreed_kv = 0;  ///< The X-node's nominal voltage in the federation, if it is not this owner's.
  double p_mw = 0;       ///< Drawn at the X-node while the tie has no peer, as is `q_mvar`.
  double q_mvar = 0;
  double vm_pu = 0;  ///< The X-node's voltage, which the network behind it holds if it feeds a pocket.
  /// What that network can deliver at the X-node. If both are 0, only its flow tells.
  double pmin_mw = -std::numeric_limits<double>::infinity();
  double pmax_mw = std::numeric_limits<double>::infinity();
  double far_g_pu = 0;  ///< The part of that which is an admittance of the branch itself, as is `far_b_pu`.
  double far_b_pu = 0;
  std::string former_boundary;  ///< What an older charter may call the X-node. A registered model has none.
};

enum class SwitchKind : std::uint8_t { breaker, disconnector, link };

struct Switch {
  std::int32_t element = 0;
  BusIndex from = 0;
  BusIndex to = 0;
  bool closed = true;
  SwitchKind kind = SwitchKind::breaker;
  bool retained = false;  ///< Not stored. An outage opens it, so it stays a branch.
};

struct Load {
  std::int32_t element = 0;
  BusIndex bus = 0;
  double p_mw = 0;
  double q_mvar = 0;
  bool in_service = true;
  double p_current = 0;  ///< Shares of `p_mw` and `q_mvar`, which are stated at 1 pu.
  double p_impedance = 0;
  double q_current = 0;
  double q_impedance = 0;
  bool retained = false;  ///< Not stored. An outage takes it, so it gets a switch and a hidden bus of its own.
};

struct Shunt {
  std::int32_t element = 0;
  BusIndex bus = 0;
  double g_mw = 0;
  double b_mvar = 0;
  bool in_service = true;
  std::int32_t position = 0;
  bool regulates = false;
  BusIndex regulated_bus = no_row;
  double low_pu = 0;
  double high_pu = 0;
  bool between_steps = false;  ///< Its own admittance is what it has beyond its position, and ends when it moves.
  bool retained = false;       ///< As for a load.

  [[nodiscard]] double rest_mvar() const { return between_steps ? b_mvar : 0; }
};

struct ShuntStep {
  std::int32_t shunt = 0;
  std::int32_t position = 0;
  double g_mw = 0;
  double b_mvar = 0;
};

/// Of a unit's capability curve.
struct CurvePoint {
  std::int32_t generator = 0;
  double p_mw = 0;
  double qmin_mvar = 0;
  double qmax_mvar = 0;
};

enum class TapControl : std::uint8_t { voltage, power, current };

struct TapChanger {
  std::int32_t element = 0;
  std::int32_t branch = 0;  ///< A position in Table::branch.
  std::int32_t position = 0;
  bool regulates = false;
  TapControl controls = TapControl::voltage;
  BusIndex regulated_bus = no_row;
  bool at_to_end = false;
  double low = 0;
  double high = 0;
};

struct TapStep {
  std::int32_t tap = 0;
  std::int32_t position = 0;
  double ratio = 1;
  double shift_deg = 0;
  double r_factor = 1;
  double x_factor = 1;
  double g_factor = 1;
  double b_factor = 1;
};

/// A remedial action scheme.
struct Scheme {
  std::int32_t element = 0;
  BusIndex watched_bus = no_row;
  std::int32_t watched_branch = no_row;
  double low = -std::numeric_limits<double>::infinity();
  double high = std::numeric_limits<double>::infinity();
  bool at_to_end = false;
  FlowUnit unit = FlowUnit::mva;

  /// If not, it fires with each outage that lists it.
  [[nodiscard]] bool has_trigger() const { return watched_bus != no_row || watched_branch != no_row; }
};

/// Those from `share` on work several loads or units at once.
enum class Operation : std::uint8_t { set, add, scale, share, shed, receive, total, shed_fraction };

/// As a row of a snapshot.
struct Action {
  std::int32_t scheme = 0;
  std::string table;
  std::string element;
  std::string field;
  double value = 0;
  Operation operation = Operation::set;
  bool past_limits = false;
};

struct Equipment {
  std::vector<NodeDetail> nodes;       ///< One for each of the grid's buses.
  std::vector<UnitControl> units;      ///< One for each generator.
  std::vector<BranchDetail> branches;  ///< One for each branch.
  std::vector<TieDetail> ties;         ///< One for each tie.
  std::vector<Group> substations;
  std::vector<VoltageLevel> voltage_levels;
  std::vector<Group> transformers;
  std::vector<Switch> switches;
  std::vector<Load> loads;
  std::vector<Shunt> shunts;
  std::vector<ShuntStep> shunt_steps;
  std::vector<CurvePoint> curves;
  std::vector<TapChanger> taps;
  std::vector<TapStep> tap_steps;
  std::vector<Scheme> schemes;
  std::vector<Action> actions;
};

/// By a position in Table::branch.
auto& circuit_at(auto& grid, std::size_t position) {
  return position < grid.branches.size() ? grid.branches[position].circuit
                                         : grid.ties[position - grid.branches.size()].circuit;
}

}  // namespace tieline::grid
