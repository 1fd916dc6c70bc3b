#include "solver/area_solver.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "solver/islands/open_area.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::solver {

ModelSolver::ModelSolver(CenterId center, grid::Model model, std::vector<OutageKey> keys, Physics physics)
    : center_(center),
      model_(std::move(model)),
      keys_(std::move(keys)),
      physics_(physics),
      layout_(std::make_shared<const Layout>(model_.grid)),
      schedule_(schedule_lanes(model_.grid, *layout_)),
      batches_(plan_batches(model_, *layout_)),
      outage_memory_(model_.outages.size()) {
  check(keys_.size() == model_.outages.size(), "every outage has a key");
  // Peers see the order of the questions, and a list's own order tells its generators from its branches.
  for (std::vector<int>& batch : batches_) {
    std::ranges::sort(batch, {}, [this](int outage) { return keys_[outage]; });
  }
}

ModelSolver::ModelSolver(const ModelSolver& like, grid::Grid grid)
    : center_(like.center_),
      model_{std::move(grid), like.model_.outages},
      keys_(like.keys_),
      physics_(like.physics_),
      layout_(std::make_shared<const Layout>(model_.grid)),
      schedule_(schedule_lanes(model_.grid, *layout_)),
      batches_(like.batches_),
      outage_memory_(model_.outages.size()) {}

ModelSolver::ModelSolver(const ModelSolver& original, const ChosenOutages& chosen, Physics physics)
    : center_(original.center_),
      model_(original.model_),
      keys_(original.keys_),
      physics_(physics),
      layout_(original.layout_),
      schedule_(original.schedule_),
      batches_(original.batches_),
      outage_memory_(model_.outages.size()),
      seed_(original.seed()) {
  if (chosen) {
    for (std::vector<int>& batch : batches_) {
      std::erase_if(batch, [&](int outage) { return !chosen->contains(keys_[outage]); });
    }
    std::erase(batches_, std::vector<int>());
  }
}

std::shared_ptr<const AreaCase> ModelSolver::open(const grid::Snapshot& snapshot) const {
  return open_area(shared_from_this(), grid::with_snapshot(model_.grid, snapshot), model_.grid);
}

std::shared_ptr<const Seed> ModelSolver::seed() const {
  const std::scoped_lock lock(mutex_);
  return seed_;
}

void ModelSolver::store_warm_start(Seed seed, PartSolvers parts) const {
  auto shared = std::make_shared<const Seed>(std::move(seed));
  const std::scoped_lock lock(mutex_);
  seed_ = std::move(shared);
  parts_.swap(parts);
}

std::shared_ptr<const ModelSolver> ModelSolver::solver_of(const grid::Selection& part) const {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto known = parts_.find(part.buses); known != parts_.end()) {
      return known->second;
    }
  }
  std::vector<OutageKey> keys(part.outages.size());
  std::ranges::transform(part.outages, keys.begin(), [this](std::int32_t outage) { return keys_[outage]; });
  return std::make_shared<const ModelSolver>(center_, grid::part_of(model_, part), std::move(keys), physics_);
}

std::shared_ptr<const AreaSolver> AreaSolver::create(CenterId center, grid::Model model, std::vector<OutageKey> keys,
                                                     Physics physics) {
  if (model.grid.equipment) {
    return std::make_shared<const SwitchedSolver>(center, std::move(model), std::move(keys), physics);
  }
  return std::make_shared<const ModelSolver>(center, std::move(model), std::move(keys), physics);
}

}  // namespace tieline::solver
