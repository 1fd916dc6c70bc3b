#pragma once

// An area's side of one island: before its base solution, and at it.

#include <memory>

#include "solver/area/settled.hpp"
#include "solver/area_solver.hpp"
#include "solver/continuation/path_server.hpp"

namespace tieline::solver {

class IslandCase {
 public:
  /// `grid` is the solver's model at a snapshot, and `network` is built from it.
  IslandCase(std::shared_ptr<const ModelSolver> solver, std::shared_ptr<const grid::Grid> grid,
             std::shared_ptr<const Network> network, State stored, State seeded);

  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const;

 private:
  [[nodiscard]] PathPoint start(const peer::Scope& scope, const peer::PathStart& start) const;
  center::Detail conclude(const Interior& interior, peer::PathAnswer& answer) const;

  std::shared_ptr<const ModelSolver> solver_;
  std::shared_ptr<const grid::Grid> grid_;
  std::shared_ptr<const Network> network_;
  State stored_;
  State seeded_;
  PathServer paths_;
};

class IslandBase {
 public:
  /// `moves` is empty if no device can move in a round.
  IslandBase(std::shared_ptr<const Settled> area, const ModelSolver& solver, FindMoves moves = {});

  [[nodiscard]] const std::shared_ptr<const Settled>& area() const { return area_; }
  [[nodiscard]] const std::shared_ptr<const LaneArea>& lanes() const { return lanes_; }
  /// About another center's outage.
  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const;

 private:
  [[nodiscard]] Change change_in(const peer::Scope& scope) const;

  std::shared_ptr<const Settled> area_;
  FindMoves moves_;
  std::shared_ptr<const LaneArea> lanes_;
  PathServer paths_;
};

}  // namespace tieline::solver
