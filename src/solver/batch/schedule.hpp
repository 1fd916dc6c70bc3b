#pragma once

// The order in which the kernels visit an area. It serves every snapshot, so it depends on nothing that one can change.
//
// A bus costs the kernels about as much as two mispredicted branches. So the order puts like work together: long
// loops with one body, over few enough buses to stay in the cache.

#include <cstdint>
#include <optional>
#include <vector>

#include "grid/model/model.hpp"
#include "solver/area/equations.hpp"
#include "solver/batch/rows.hpp"

namespace tieline::solver {

/// For the triangular solves. Each node has a *position*, which comes before those of its ancestors in the
/// elimination tree: first the twigs, then the trunk, then the X-nodes. The *trunk* is all that must be solved to learn
/// the plants' outputs.
struct SolveOrder {
  /// The factors' two blocks between a bus and a node above it, as slots of the pattern.
  struct Coupling {
    int upper = 0;
    int lower = 0;
  };

  /// The positions of a neighbourhood. Its ancestors are in it or in later ones, so a forward solve can take its twigs
  /// and its part of the trunk together, while they are in the cache.
  struct Run {
    int first_twig = 0;
    int end_twig = 0;
    int first_trunk = 0;
    int end_trunk = 0;
  };

  SolveOrder(const grid::Grid& grid, const Layout& layout);

  int bus_count = 0;
  int node_count = 0;
  int trunk_start = 0;
  std::vector<Run> runs;
  std::vector<Node> node_at;
  std::vector<int> position_of;
  std::vector<int> parents;  ///< By position; -1 for a root.
  /// By position. *Twins* are a bus of the trunk and its parent, next to it, whose rows reach the same nodes above.
  std::vector<std::uint8_t> is_twin;
  Rows<int> above;                  ///< By position: those that its row of the factors reaches, the nearest first.
  std::vector<int> interior_ends;   ///< By position: where the X-nodes begin in its row of `above`.
  std::vector<Coupling> couplings;  ///< Beside the entries of `above`.
};

/// For the AC equations. They are evaluated in *stages* of neighbouring buses. A bus *arrives*, and takes its step, in
/// the first stage that needs its voltage. The X-nodes come last, in their own order.
struct EvaluationOrder {
  static constexpr int pivots_in_a_stage = 64;

  struct Balanced {
    int position = 0;
    int arrival = 0;
  };

  /// Where a line's mutual admittances stand among the entries of `neighbours`.
  struct Entries {
    int from_by_to = 0;
    int to_by_from = 0;
  };

  /// Where each stage's part of the lists below ends. Its equations are those of buses with no generator or DC
  /// terminal, and then those of *stations*.
  struct Stage {
    int arrivals = 0;
    int loads = 0;
    int equations = 0;
  };

  EvaluationOrder(const grid::Grid& grid, const Layout& layout, const SolveOrder& solves);

  std::vector<Stage> stages;
  std::vector<int> arrivals;        ///< The buses' positions.
  std::vector<Balanced> equations;  ///< The buses as they are balanced, and then the X-nodes.
  Rows<int> neighbours;             ///< By equation: their arrivals, the X-nodes last. Parallel lines have one entry.

  std::vector<int> arrival_of;  ///< By node, as is the next.
  std::vector<int> equation_of;
  std::vector<std::pair<int, int>> line_ends;   ///< By line: their equations.
  std::vector<std::optional<Entries>> entries;  ///< By line. A branch into itself has none.
};

struct Schedule {
  Schedule(const grid::Grid& grid, const Layout& layout) : solves(grid, layout), evaluation(grid, layout, solves) {}

  SolveOrder solves;
  EvaluationOrder evaluation;
};

}  // namespace tieline::solver
