#pragma once

// One area at one snapshot, in per unit and radians. Its nodes are the model's buses, then one X-node for each half
// tie.

#include <algorithm>
#include <complex>
#include <cstdint>
#include <span>
#include <vector>

#include <memory>
#include <optional>
#include "base/federation.hpp"
#include "grid/model/model.hpp"
#include "solver/algebra/bordered_lu.hpp"
#include "solver/controls/sharing.hpp"

namespace tieline::solver {

using Complex = std::complex<double>;

/// Tolerances are per unit, so the solver works on a base that follows from the network's size and not from its file:
/// this one, or a power of ten below it.
inline constexpr double usual_base_mva = 100;

/// How many powers of ten below that a base suits `grid`.
std::uint32_t base_decades_for(const grid::Grid& grid);
double base_mva_at(std::uint32_t decades);

/// A result is solved only within these, in the maximum norm. The first also bounds how far a bus may be past a
/// reactive limit; the last, how far a bus at a limit may be on the wrong side of its setpoint.
inline constexpr double interior_tolerance_pu = 1e-5;
inline constexpr double tie_tolerance_pu = 1e-4;
inline constexpr double set_point_tolerance_pu = 1e-6;

/// Files write "no limit" as any huge number. Beside a wider range than this, an output would be lost in rounding.
inline constexpr double widest_reactive_range_pu = 1e9;

/// A branch, or a half tie, which runs from its bus to its X-node. Currents flow into the line.
struct Line {
  Node from = 0;
  Node to = 0;
  Complex y_ff, y_ft, y_tf, y_tt;
  float tap = 1;  ///< With the shift, it tells the voltage behind the transformer. The admittances include both.
  float shift_rad = 0;
  bool live = false;  ///< Closed and energised.
  bool is_switch = false;
  bool is_gauge = false;
};

/// How peers know a DC line that leaves its piece. See peer::DcEnd.
struct DcLink {
  std::uint32_t peer = 0;
  std::uint32_t line = 0;

  auto operator<=>(const DcLink&) const = default;
};

/// A generator, or a DC line's terminal.
struct Unit {
  Node bus = 0;
  std::int32_t element = 0;
  bool running = false;            ///< In service and energised.
  bool is_converter = false;       ///< Of a DC line.
  bool needs_voltage = false;      ///< A generator that stands for a converter.
  bool may_regulate = false;       ///< If not, both its reactive limits are its schedule.
  bool is_compensator = false;     ///< Its reactive limits go with the square of its voltage.
  bool follows_grid = false;       ///< It holds no voltage and shares no slack, as a solar plant.
  bool is_outsider = false;        ///< It stands for the network behind a tie, so what it draws is not the area's load.
  std::optional<Node> controller;  ///< Set if its reactive power is that of a group, and not of its own bus's plant.
  int partner = -1;                ///< The other end of a DC line within one piece.
  DcLink link;                     ///< Of any other DC line.
  std::optional<std::int32_t> reference_rank;  ///< Of the reference bus that it stands at, also behind closed switches.
  Complex scheduled;
  double set_point = 1;
  double q_min = 0;  ///< Infinite when reactive limits are off.
  double q_max = 0;
  double weight = 0;  ///< 0 for a unit that takes no slack.
  double room_down = 0;
  double room_up = 0;
  double p_max = 0;
  double spread = 0;  ///< Its weight in the excess: slack that is spread whatever the limits.

  /// Converters and static compensators need a voltage to work from, and so keep no island alive.
  [[nodiscard]] bool generates() const { return running && !is_converter && !needs_voltage && !is_compensator; }
  [[nodiscard]] bool carries_island() const { return generates() && !follows_grid; }
  /// How far the unit moves from its schedule at a value of the slack scalar.
  [[nodiscard]] double move(double slack) const { return std::clamp(weight * slack, -room_down, room_up); }
  /// Its derivative. At a slack of zero, headroom in either direction counts, so that Newton's method falls short of
  /// the next limit instead of leaping over it.
  [[nodiscard]] double slope(double slack) const {
    return (slack >= 0 && weight * slack < room_up) || (slack <= 0 && -weight * slack < room_down) ? weight : 0;
  }
};

/// The running units of one bus together, or at a controller those of its group.
struct Plant {
  Complex scheduled;
  bool regulates = false;
  int group = -1;
  double set_point = 1;
  double q_min = 0;
  double q_max = 0;
};

struct Bus {
  Complex load;
  double load_mw = 0;    ///< What is lost if the bus goes dark.
  double netted_mw = 0;  ///< So much more load is lost, and so much generation: its loads of opposite signs cancel.
  Complex current;       ///< A further load at 1 pu, which goes with the voltage. It counts in S, as the shunt does.
  Complex shunt;
  bool is_reference = false;  ///< By its type.
  bool hidden = false;
  std::int32_t reference_rank = 0;
  Plant plant;
};

struct ControlZones;
class ReferenceBays;

struct Network {
  double base_mva = usual_base_mva;
  Rules rules = Rules::current;
  std::vector<Bus> buses;
  std::vector<Unit> units;  ///< The generators, then the DC terminals.
  std::vector<Line> lines;  ///< The branches, then the half ties.
  int branch_count = 0;
  std::vector<std::uint8_t> energised;        ///< By node. The X-node of a half that is not live is not.
  std::shared_ptr<const ControlZones> zones;  ///< Null if there is no controller.
  std::vector<VoltageGroup> groups;
  std::shared_ptr<const ReferenceBays> reference_bays;  ///< Null if no switch can join a unit to a reference bus.
  int far_buses = 0;  ///< If it is a vicinity (vicinity.hpp): those of its area that it lacks.

  /// The bus whose voltage a bus's plant regulates.
  [[nodiscard]] Node regulated_by(Node bus) const {
    return buses[bus].plant.group < 0 ? bus : groups[buses[bus].plant.group].regulated;
  }
  /// The power that a unit of error in a plant's measured voltage stands for, where the lines have `admittance_pu`.
  /// With
  /// a slope, the plant itself gives way.
  [[nodiscard]] double stiffness_at(Node bus, double admittance_pu) const {
    const int group = buses[bus].plant.group;
    return admittance_pu / (1 + (group < 0 ? 0 : groups[group].slope * admittance_pu));
  }
  [[nodiscard]] int bus_count() const { return static_cast<int>(buses.size()); }
  [[nodiscard]] int tie_count() const { return static_cast<int>(lines.size()) - branch_count; }
  [[nodiscard]] int node_count() const { return bus_count() + tie_count(); }
};

/// What an outage takes from one area.
struct Change {
  std::vector<int> lines;  ///< Opened at both ends, or for a half tie at this one.
  std::vector<int> units;
  std::vector<Node> dark;         ///< Buses that were energised.
  std::vector<grid::Move> moves;  ///< They come first, and `apply` leaves them to solver/controls/devices.hpp.
  std::vector<int> shed_units;    ///< Those of `units` that only a scheme trips. They are not stored.
};

/// Every bus that is not of the isolated type is energised, until a scope says which are in the island.
Network build_network(const grid::Grid& grid, Physics physics);

Unit unit_of(const grid::Generator& generator, grid::BusType type, double base_mva, Physics physics);
/// One of the network's lines, if it had that circuit.
Line line_with(const grid::Grid& grid, const Network& network, int line, const grid::Circuit& stated);

/// A line of less impedance is solved as a reactance of this size, in pu of the network's base.
double least_impedance_of(const Network& network);

/// Also stops the lines and units of the dark buses, and the partners of lost DC terminals.
void apply(Network& network, const Change& change);

/// The circuit on another base.
grid::Circuit rebased(grid::Circuit circuit, double from_mva, double to_mva);

/// The positions among the half ties of those that are live.
std::vector<int> live_ties(const Network& network);

/// The plant of `bus` once the units in `lost` have tripped.
Plant plant_without(const Network& network, Node bus, std::span<const int> lost);

/// Which of a bus's reactive power and voltage is given. A bus whose plant does not regulate is `scheduled`.
enum class Mode : std::uint8_t { scheduled, holding, at_q_min, at_q_max };

struct State {
  std::vector<double> vm;  ///< By node, as is `va`. Angles are in the gauge of the boundary system.
  std::vector<double> va;
  std::vector<Mode> modes;  ///< By bus.
  double slack = 0;
};

/// Those with a load or a unit. An idle bus adds next to nothing to the states that an area can be in.
int active_buses_of(const Network& network);
/// Too small for its work to matter.
bool is_small(const Network& network);
/// Many of its hard outages can be under way at once.
bool is_modest(const Network& network);
/// Keeping a part of them would save too little.
bool has_cheap_factors(const Network& network);

}  // namespace tieline::solver
