#include "solver/switched_solver.hpp"

#include <algorithm>

#include "solver/controls/controllers.hpp"
#include "solver/islands/open_area.hpp"

namespace tieline::solver {
namespace {

/// The present one, and a few that reads of earlier solutions need.
constexpr std::size_t topologies_kept = 3;

grid::Grid own_values_on(const grid::Topology& topology, const grid::Grid& model, Rules rules) {
  return grid::bus_branch_grid(grid::with_readings(model, {}, rules), topology, rules);
}

}  // namespace

SwitchedSolver::SwitchedSolver(CenterId center, grid::Model model, std::vector<OutageKey> keys, Physics physics)
    : model_(std::move(model)) {
  model_.grid = grid::with_retained_switches(std::move(model_.grid), model_.outages);
  own_.topology = grid::topology_of(model_.grid, physics.rules);
  grid::Grid merged = own_values_on(own_.topology, model_.grid, physics.rules);
  std::vector<grid::Controller> controllers = controllers_for(merged);
  own_.solver =
      std::make_shared<const ModelSolver>(center,
                                          grid::Model{with_controllers(std::move(merged), std::move(controllers)),
                                                      grid::bus_branch_outages(model_, physics.rules)},
                                          std::move(keys), physics);
}

SwitchedSolver::SwitchedSolver(const SwitchedSolver& original, const ChosenOutages& chosen, Physics physics)
    : model_(original.model_) {
  const auto forked = [&](const Prepared& each) {
    return Prepared{each.topology, std::make_shared<const ModelSolver>(*each.solver, chosen, physics)};
  };
  own_ = forked(original.own_);
  {
    const std::scoped_lock lock(original.mutex_);
    recent_ = original.recent_;
  }
  recent_.resize(std::min<std::size_t>(recent_.size(), 1));
  std::ranges::transform(recent_, recent_.begin(), forked);
}

std::shared_ptr<const AreaCase> SwitchedSolver::open(const grid::Snapshot& snapshot) const {
  AreaAtSnapshot area = at(snapshot);
  return open_area(area.solver, std::move(area.grid), model_.grid);
}

AreaAtSnapshot SwitchedSolver::at(const grid::Snapshot& snapshot) const {
  const grid::Grid stated = grid::with_readings(model_.grid, snapshot, physics().rules);
  const grid::Topology topology = grid::topology_of(stated, physics().rules);
  grid::Grid merged = grid::bus_branch_grid(stated, topology, physics().rules);
  const std::shared_ptr<const ModelSolver> solver = solver_for(topology, controllers_for(merged));
  return {solver, with_controllers(std::move(merged), solver->model().grid.controllers)};
}

std::shared_ptr<const ModelSolver> SwitchedSolver::solver_for(const grid::Topology& topology,
                                                              const std::vector<grid::Controller>& controllers) const {
  if (topology == own_.topology && covers_paths(own_.solver->model().grid.controllers, controllers)) {
    return own_.solver;
  }
  {
    const std::scoped_lock lock(mutex_);
    const auto fits = [&](const Prepared& each) {
      return each.topology == topology && each.solver->model().grid.controllers == controllers;
    };
    if (const auto known = std::ranges::find_if(recent_, fits); known != recent_.end()) {
      recent_.splice(recent_.begin(), recent_, known);
      return known->solver;
    }
  }
  // Unlocked, so that a read of an old topology holds up no live snapshot.
  auto solver = std::make_shared<const ModelSolver>(
      *own_.solver, with_controllers(own_values_on(topology, model_.grid, physics().rules), controllers));
  const std::scoped_lock lock(mutex_);
  recent_.push_front({topology, solver});
  recent_.resize(std::min(recent_.size(), topologies_kept));
  return solver;
}

AreaAtSnapshot at_snapshot(const AreaSolver& solver, const grid::Snapshot& snapshot) {
  if (const auto* switched = dynamic_cast<const SwitchedSolver*>(&solver)) {
    return switched->at(snapshot);
  }
  return {dynamic_cast<const ModelSolver&>(solver).shared_from_this(),
          grid::with_snapshot(solver.model().grid, snapshot)};
}

std::shared_ptr<const AreaSolver> fork(const AreaSolver& solver, const ChosenOutages& chosen, Physics physics) {
  if (const auto* switched = dynamic_cast<const SwitchedSolver*>(&solver)) {
    return std::make_shared<const SwitchedSolver>(*switched, chosen, physics);
  }
  return std::make_shared<const ModelSolver>(dynamic_cast<const ModelSolver&>(solver), chosen, physics);
}

}  // namespace tieline::solver
