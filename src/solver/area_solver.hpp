#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "grid/model/selection.hpp"
#include "solver/area/base_solution.hpp"
#include "solver/area/equations.hpp"
#include "solver/area/starts.hpp"
#include "solver/batch/batches.hpp"
#include "solver/batch/memory.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

/// Nothing for all.
using ChosenOutages = std::optional<std::set<OutageKey>>;

/// The solver of a model of buses and branches.
class ModelSolver final : public AreaSolver, public std::enable_shared_from_this<ModelSolver> {
 public:
  using PartSolvers = std::map<grid::Selection::Positions, std::shared_ptr<const ModelSolver>>;  ///< By their buses.

  ModelSolver(CenterId center, grid::Model model, std::vector<OutageKey> keys, Physics physics);
  /// With the outages and batches of `like`, on another way of joining the same nodes.
  ModelSolver(const ModelSolver& like, grid::Grid grid);
  /// See `fork`.
  ModelSolver(const ModelSolver& original, const ChosenOutages& chosen, Physics physics);

  [[nodiscard]] CenterId center() const override { return center_; }
  [[nodiscard]] Physics physics() const override { return physics_; }
  [[nodiscard]] const grid::Model& model() const override { return model_; }
  [[nodiscard]] std::span<const OutageKey> keys() const override { return keys_; }
  [[nodiscard]] std::size_t batch_count() const override { return batches_.size(); }
  [[nodiscard]] std::shared_ptr<const AreaCase> open(const grid::Snapshot& snapshot) const override;

  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }
  [[nodiscard]] const Schedule& schedule() const { return *schedule_; }
  [[nodiscard]] const std::vector<std::vector<int>>& batches() const { return batches_; }

  [[nodiscard]] OutageMemory& outage_memory() const { return outage_memory_; }
  /// The last base solution, if there was one. It is only ever a place to start from.
  [[nodiscard]] std::shared_ptr<const Seed> seed() const;
  /// `parts` are kept in place of the last ones, since islands seldom change from one snapshot to the next.
  void store_warm_start(Seed seed, PartSolvers parts) const;
  /// For a part of the model that is solved by itself.
  [[nodiscard]] std::shared_ptr<const ModelSolver> solver_of(const grid::Selection& part) const;

 private:
  CenterId center_;
  grid::Model model_;
  std::vector<OutageKey> keys_;
  Physics physics_;
  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const Schedule> schedule_;
  std::vector<std::vector<int>> batches_;

  mutable OutageMemory outage_memory_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const Seed> seed_;
  mutable PartSolvers parts_;
};

}  // namespace tieline::solver
