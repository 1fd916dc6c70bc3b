#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "solver/area/bridges.hpp"
#include "solver/batch/later_bound.hpp"
#include "solver/batch/linear_bound.hpp"
#include "solver/batch/linear_model.hpp"
#include "solver/batch/plant_response_cache.hpp"
#include "solver/batch/prediction.hpp"
#include "solver/batch/questions.hpp"
#include "solver/batch/tables.hpp"
#include "solver/batch/weak_lines.hpp"

namespace tieline::solver {

class Owner;

/// What all batches at one area and base solution share.
class LaneArea {
 public:
  LaneArea(const Schedule& schedule, std::shared_ptr<const Settled> area);

  [[nodiscard]] int position_of(Node node) const { return tables.solves.position_of[node]; }
  /// The positions at both ends of `lines`.
  [[nodiscard]] std::vector<int> ends_of(std::span<const int> lines) const;
  [[nodiscard]] std::vector<int> ends_of_half_ties() const;
  /// Each is made when it is first needed, for an area with a live tie.
  [[nodiscard]] const LinearBound& linear_bound() const;
  [[nodiscard]] const LaterBound& later_bound() const;
  /// Null until this replica has reduced the other areas' equivalents. Only a question that asks for proposals waits.
  [[nodiscard]] std::shared_ptr<const Owner> owner() const;
  void set_owner(std::weak_ptr<const Owner> owner) const;

  const std::shared_ptr<const Settled> settled;
  const std::shared_ptr<const BaseSolution> base;
  const Tables tables;
  const WeakLines weak_lines{tables};
  const std::vector<int> live_ties;        ///< A boundary has these half ties' X-nodes, in this order.
  std::vector<double> base_flows_pu;       ///< P and Q into each, at its X-node.
  std::vector<OutputRange> quiet_outputs;  ///< By regulator: see Regulator::quiet_move.
  const Prediction prediction;
  const LinearModel held;  ///< For other centers' outages, as is the next.
  const TiedPieces pieces;
  mutable PlantResponseCache plant_responses;
  mutable AnsweredQuestions answered{tables.bus_count, tables.tie_count()};

 private:
  mutable std::once_flag bound_once_;
  mutable std::optional<LinearBound> bound_;
  mutable std::once_flag later_once_;
  mutable std::optional<LaterBound> later_bound_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<const Owner> owner_;
};

}  // namespace tieline::solver
