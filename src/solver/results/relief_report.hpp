#pragma once

// One center's side of a relief, in its operators' units.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/relief_orders.pb.h"
#include "solver/results/report.hpp"

namespace tieline::solver {

struct RelievedValue {
  double value = 0;
  std::optional<double> limit;
  std::optional<grid::FlowUnit> unit;  ///< Unset for a voltage.
  bool should_rise = false;
};

struct ReliefReport {
  struct Factor {
    grid::Reading control;
    double factor = 0;
    double down = 0;  ///< Infinite if there is no range, like the next.
    double up = 0;
  };
  struct Move {
    grid::Reading to;
    double from = 0;
  };
  /// In the base case or the relieved stage, and in the outage's other stage.
  using Violations = std::array<std::vector<ViolationReport>, 2>;
  struct Plan {
    std::string changes;
    std::vector<Move> moves;
    Violations new_violations;
    Violations worsened;
    Violations obstacles;
  };

  std::optional<RelievedValue> relieved;  ///< At the center that asked.
  std::vector<Factor> factors;            ///< The most useful first.
  std::vector<std::pair<grid::HalfTie, double>> ties;
  std::optional<Plan> plan;
};

/// A study's results at one center.
struct StudiedResults {
  std::shared_ptr<const AreaSolver> solver;
  const grid::Snapshot& readings;
  const center::AreaResults& results;
  const peer::Assessment& assessment;
  std::shared_ptr<const std::string> states;
};

/// `order` is null at any center but the asker, whose own `changes` those are.
ReliefReport report_relief(const StudiedResults& study, const center::ReliefOutcome& outcome,
                           const center::ReliefOrder* order, std::string_view changes);

/// A study's own `changes` with a plan's moves on top, as rows of a snapshot's file.
std::string with_moves(std::string_view changes, const grid::Snapshot& moves, const grid::Grid& model);

}  // namespace tieline::solver
