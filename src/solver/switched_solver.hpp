#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "grid/model/topology.hpp"
#include "solver/area_solver.hpp"

namespace tieline::solver {

struct AreaAtSnapshot {
  std::shared_ptr<const ModelSolver> solver;
  grid::Grid grid;
};

/// What `AreaSolver::create` makes of a named model. Each way of joining its nodes has a ModelSolver, which depends on
/// the model, that topology and its controllers' paths alone.
class SwitchedSolver final : public AreaSolver {
 public:
  SwitchedSolver(CenterId center, grid::Model model, std::vector<OutageKey> keys, Physics physics);
  /// See `fork`.
  SwitchedSolver(const SwitchedSolver& original, const ChosenOutages& chosen, Physics physics);

  [[nodiscard]] CenterId center() const override { return own_.solver->center(); }
  [[nodiscard]] Physics physics() const override { return own_.solver->physics(); }
  [[nodiscard]] const grid::Model& model() const override { return model_; }
  [[nodiscard]] std::span<const OutageKey> keys() const override { return own_.solver->keys(); }
  [[nodiscard]] std::size_t batch_count() const override { return own_.solver->batch_count(); }
  [[nodiscard]] std::shared_ptr<const AreaCase> open(const grid::Snapshot& snapshot) const override;

  [[nodiscard]] AreaAtSnapshot at(const grid::Snapshot& snapshot) const;

 private:
  struct Prepared {
    grid::Topology topology;
    std::shared_ptr<const ModelSolver> solver;
  };

  [[nodiscard]] std::shared_ptr<const ModelSolver> solver_for(const grid::Topology& topology,
                                                              const std::vector<grid::Controller>& controllers) const;

  grid::Model model_;
  Prepared own_;  ///< With the switches as the model has them. Its batches serve every topology.
  mutable std::mutex mutex_;
  mutable std::list<Prepared> recent_;  ///< Most recently used first.
};

/// For a solver from `AreaSolver::create`.
AreaAtSnapshot at_snapshot(const AreaSolver& solver, const grid::Snapshot& snapshot);

/// A copy of such a solver whose batches have only the chosen outages. It shares the work of ordering the model, but
/// what it learns from its solves never reaches the original. `physics` must equal the original's.
std::shared_ptr<const AreaSolver> fork(const AreaSolver& solver, const ChosenOutages& chosen, Physics physics);

}  // namespace tieline::solver
