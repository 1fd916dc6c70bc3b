#pragma once

// An area's stored results, in its operators' names and units.

#include <complex>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "solver/solver.hpp"

namespace tieline::solver {

struct BusReport {
  std::int64_t bus = 0;
  bool energised = false;
  double vm_pu = 0;
  double va_deg = 0;
  bool unsolved = false;  ///< It has no voltage because its island has no solution.
  bool has_lower_limit = false;
  bool has_upper_limit = false;
  double vmin_pu = 0;  ///< Where it has that limit, like the next.
  double vmax_pu = 0;
};

// An element is `unsolved` if it is in service in an island that has no solution. Its powers are then unknown.

struct GeneratorReport {
  std::int32_t element = 0;
  std::complex<double> power_mva;
  bool unsolved = false;
  bool regulates_in_group = false;  ///< Its group holds the setpoint, and it is within its own limits.
  double across_switches_mvar = 0;  ///< The part of its output that the equations have at other pieces of its bus.
  bool feeds_pocket = false;        ///< It stands for a non-member's network, and runs in the base case.
};

/// Against the limit that a line is nearest to, or furthest past.
struct Loading {
  double limit = 0;  ///< 0 for none.
  grid::FlowUnit unit{};
  double share = 0;
};

/// Which of a line's quantities have a limit, each as its `bit_of`.
struct Rated {
  std::uint8_t in_base_case = 0;
  std::uint8_t after_outage = 0;

  static constexpr std::uint8_t rating = 1;
  static std::uint8_t bit_of(grid::FlowUnit unit, bool at_to_end) { return (at_to_end ? 4 : 2) << (2 * raw(unit)); }
};

struct BranchReport {
  std::int32_t element = 0;
  std::complex<double> from_mva;
  std::complex<double> to_mva;
  bool unsolved = false;
  Loading loading;
  Rated rated;  ///< Only in the report of a base case.
};

struct TieReport {
  TieId id{};
  std::complex<double> power_mva;  ///< Into the tie at this center's end.
  bool unsolved = false;
  Loading loading;
  Rated rated;
};

struct DcTerminalReport {
  std::int32_t line = 0;
  std::int64_t bus = 0;
  bool running = false;
  std::complex<double> power_mva;  ///< Into the bus.
  bool unsolved = false;
};

/// Of a violation of one of the model's limits at an end.
struct PassedLimit {
  std::int32_t element = 0;
  bool at_to_end = false;
  grid::FlowUnit unit{};
  double duration_s = 0;
  double allowed_s = 0;  ///< How long the flow may last, by any limit of that end and unit.
};

struct ViolationReport {
  std::optional<OutageKey> outage;  ///< Absent for the base case.
  center::ViolationKind kind{};
  std::int64_t element = 0;  ///< A branch's or tie's row, or a bus's number.
  double value = 0;          ///< MVA, pu or the unit of `passed`, as are the next two.
  double base_value = 0;
  double limit = 0;
  bool standing = false;  ///< The base case is past this limit too, and the outage makes it little worse, if at all.
  std::optional<PassedLimit> passed;
};

struct LossReport {
  OutageKey outage{};
  double lost_load_mw = 0;
  std::uint32_t dark_buses = 0;
  std::optional<double> lost_generation_mw;  ///< Version 0.4.0 did not store it.
};

struct WeakBusReport {
  std::int64_t bus = 0;
  double vm_pu = 0;  ///< In the last state that held.
  double base_vm_pu = 0;
};

enum class DeviceStatus : std::uint8_t { held, in_band, out_of_band, hunting, fired };

/// A tap changer or shunt that regulates or has been moved, or a scheme that has a trigger or has fired.
struct DeviceReport {
  struct Reading {
    double value = 0;  ///< In pu, or in `unit`, like the next two.
    double low = 0;
    double high = 0;
    std::optional<grid::FlowUnit> unit;
  };

  DeviceStatus status = DeviceStatus::held;
  std::optional<std::int32_t> position;  ///< A scheme has none.
  std::optional<std::int32_t> base_position;
  std::optional<Reading> reading;
};

/// A device that one outage moves, or leaves hunting.
struct MoveReport {
  OutageKey outage{};
  grid::TableRow device;
  std::optional<std::int32_t> position;
  std::optional<std::int32_t> base_position;
  bool is_hunting = false;
  std::int32_t turn = 0;  ///< A scheme with a higher one fired later.
};

/// What an outage does to the area once the devices have moved.
struct SettledEffect {
  std::vector<ViolationReport> violations;  ///< Under the outage's own key, like the next.
  std::vector<MoveReport> moved;
  double lost_load_mw = 0;
};

struct AreaReport {
  std::vector<BusReport> buses;
  std::vector<GeneratorReport> generators;
  std::vector<BranchReport> branches;
  std::vector<TieReport> ties;
  std::vector<DcTerminalReport> dc_terminals;
  std::vector<ViolationReport> violations;
  std::size_t unlisted_violations = 0;
  std::vector<ViolationReport> worst_unlisted;  ///< For each limit that those pass.
  /// Where the base case passes a limit for outages. An outage is listed there only if it makes that worse.
  std::vector<ViolationReport> past_outage_limits;
  /// Flows after outages that are near a limit. For each limit, they are the highest of each stage.
  std::vector<ViolationReport> warnings;
  std::uint32_t warning_percent = 0;  ///< 0 if none were stored.
  SettledEffect once_settled;         ///< Of an outage's instant state.
  std::size_t untied_islands = 0;     ///< The solved ones.
  std::size_t solved_islands = 0;
  std::vector<LossReport> losses;
  std::map<grid::TableRow, DeviceReport> devices;
  std::vector<MoveReport> moved;
  std::vector<grid::Move> moves;                             ///< That lead to the state shown.
  std::vector<bool> is_cut_off;                              ///< As in grid::Placement, once the islands were known.
  std::map<OutageKey, std::vector<WeakBusReport>> gave_way;  ///< For each collapse, the fastest first.
  double lost_load_mw = 0;                                   ///< In the state shown, as is the next.
  double lost_generation_mw = 0;
  double unsolved_load_mw = 0;
  double slack_mw = 0;
  std::uint32_t unrated_branches = 0;
  double least_impedance_pu = 0;  ///< On the model's base. A branch of less was solved as a reactance of this size.
};

/// The base case, with the violations and losses of the base case and of every outage. If the outages have more than
/// `most_violations`, it has their count in place of any of them.
AreaReport report_base(const AreaSolver& solver, const grid::Snapshot& snapshot, const center::AreaResults& results,
                       std::size_t most_violations = SIZE_MAX);

/// The state after one solved outage of any center, rebuilt from its `states`, with that outage's violations and
/// losses, and the standing violations that outlast it.
AreaReport report_outage(const AreaSolver& solver, const grid::Snapshot& snapshot, const center::AreaResults& results,
                         const peer::OutageResult& outage, std::span<const center::OutageState> states);

/// The same for many outages, with the base case prepared once. Any thread may call it, while `results` lasts.
using OutageReporter = std::function<AreaReport(const peer::OutageResult&, std::span<const center::OutageState>)>;
OutageReporter outage_reporter(const AreaSolver& solver, const grid::Snapshot& snapshot,
                               const center::AreaResults& results);

}  // namespace tieline::solver
