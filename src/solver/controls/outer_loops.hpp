#pragma once

// The rules by which an area's devices move between one solve of an outage and the next. docs/controls.md states them.

#include <map>
#include <set>
#include <span>
#include <vector>

#include "solver/controls/moves.hpp"
#include "solver/controls/watches.hpp"

namespace tieline::solver {

/// After so many, only a step that has crossed its band is taken back.
inline constexpr int most_rounds = 30;

/// An island, and a voltage or flow in it.
using Quantity = std::pair<std::uint32_t, std::int32_t>;

/// A live device that is outside its band in a solved state.
struct Excursion {
  const Watch* watch = nullptr;
  Quantity quantity;
  double value = 0;
  int sense = 1;  ///< As in Watch, but in this state.
};

/// How far one area's devices have come after one outage.
struct Progress {
  struct LastStep {
    grid::TableRow device;
    int way = 0;
    double value_before = 0;
  };

  int rounds = 0;  ///< Of all areas, up to the state that is being checked.
  Moves moves;
  std::map<grid::TableRow, int> net_steps;  ///< In the way that raises what they watch.
  std::map<Quantity, LastStep> last_round;
  std::map<Quantity, std::vector<grid::TableRow>> hunting;  ///< These take no more steps.
};

class OuterLoop {
 public:
  virtual ~OuterLoop() = default;
  /// Moves its devices for the next round, and gives those that it has moved.
  virtual std::vector<grid::TableRow> check(const grid::Movables& movables, std::span<const Excursion> excursions,
                                            Progress& progress) const = 0;
};

/// Has each loop check the same state, in their order. The outage has settled once no area gives any device.
std::vector<grid::TableRow> check_outer_loops(const grid::Movables& movables, std::span<const Excursion> excursions,
                                              Progress& progress);

}  // namespace tieline::solver
