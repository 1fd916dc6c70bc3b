#pragma once

// The fields of a snapshot by which a center can move a flow or a voltage, and the side that each adds to the
// equations.

#include <limits>
#include <optional>
#include <vector>

#include "grid/model/equipment.hpp"
#include "solver/relief/draws.hpp"
#include "solver/relief/limits.hpp"
#include "solver/relief/solved_area.hpp"

namespace tieline::solver {

struct Control {
  static constexpr double no_range = std::numeric_limits<double>::infinity();
  /// A shunt's position, and how far it would move the field.
  struct Step {
    std::int32_t position = 0;
    double move = 0;
  };

  grid::Field field{};
  std::int32_t index = 0;  ///< As in a grid::Reading.
  double value = 0;
  double down = no_range;
  double up = no_range;
  std::vector<Step> steps;
  std::int32_t position = 0;  ///< Among those.

  /// Of a setpoint whose plant is at a limit, and which counts from the voltage at which the plant leaves that.
  struct Release {
    double stated = 0;  ///< It stays so while it has not moved.
    double q_by_vm = 0;
  };
  std::optional<Release> release;
  std::vector<grid::CurvePoint> curve;  ///< Of a unit's schedule. A limit that the snapshot states is flat in it.

  /// A unit's row, or a branch's number.
  std::int32_t place = 0;
  Draw draw;                                       ///< Of a load or a shunt.
  std::optional<std::vector<Draw>> after_schemes;  ///< In its place, where those of the relieved state work it.
};

/// Those that are in service.
std::vector<Control> controls_of(const SolvedArea& area);
/// One that the model has.
Element element_of(const SolvedArea& area, const center::ReliefOrder& order);

/// Of one unit of a control's field, in one state.
struct Effect {
  std::vector<std::pair<Node, Pair>> side;
  int line = -1;  ///< A tap or shift changes the voltage that this line's from end sees,
  Pair behind;    ///< by so much.

  [[nodiscard]] double product(std::span<const Pair> multipliers) const;
  /// What it adds to the limit's quantity while the voltages stand still.
  [[nodiscard]] Complex directly(const Limit& limit) const {
    return line >= 0 && line == limit.line ? times(limit.terms.front().by_step, behind) : 0;
  }
};

/// By control. It is unset for one that is dark or lost, or sets nothing while a plant is in its limit state.
std::vector<std::optional<Effect>> effects_in(const LinearIsland& island, std::span<const Control> controls);

/// By control: the plant whose setpoint it is, if that stands at a reactive limit.
std::vector<std::optional<Node>> limited_plants_of(const LinearIsland& island, std::span<const Control> controls);

/// Of a unit's schedule or setpoint, or of a shunt. Both count from the control's own value, in its field's unit.
struct ControlMove {
  const Control* control = nullptr;
  double from = 0;
  double to = 0;
};

/// The island's network, whose controls stand at `from`, once they have moved.
Network network_after(const LinearIsland& island, std::span<const ControlMove> moves);

}  // namespace tieline::solver
