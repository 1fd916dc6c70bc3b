#include "study/inherited_outages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/malformed.hpp"
#include "solver/islands/division.hpp"
#include "solver/results/results.hpp"
#include "solver/results/saved_state.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::study {
namespace {

using Ties = std::set<std::uint32_t>;

/// By the key of each outage of the absent centers. The lanes leave those that it opens or darkens in the states.
std::map<std::uint64_t, Ties> ties_in_states(const LastSolution& last, const std::set<CenterId>& absent) {
  const solver::AreaAtSnapshot area = solver::at_snapshot(*last.inputs->solver, last.inputs->readings);
  const solver::Division division(area.solver, area.grid, solver::Division::Terms::of(last.base));
  const solver::Division::Islands islands = division.islands_in(last.base, last.area.islands());
  const solver::StateIndex index(last.states, last.assessment.outages());
  std::map<std::uint64_t, Ties> taken;
  const auto add = [&](const center::OutageState& state, std::uint64_t key) {
    const auto island = std::ranges::find(islands.all, state.island(), &solver::AreaIsland::number);
    require(island != islands.all.end(), "a state is of one of the area's islands");
    for (const std::uint32_t line : state.has_saved() ? state.saved().lines() : state.batch().lines()) {
      if (const std::int64_t tie = std::int64_t{line} - island->model.network->branch_count;
          tie >= 0 && absent.contains(island->model.grid->ties.at(tie).peer)) {
        taken[key].insert(raw(island->model.grid->ties.at(tie).id));
      }
    }
  };
  for (const peer::OutageResult& outage : last.assessment.outages()) {
    if (absent.contains(CenterId{outage.center()})) {
      for (const auto& state :
           index.find(solver::OutageKey{outage.key()}).value_or(std::vector<center::OutageState>())) {
        add(state, outage.key());
      }
    }
  }
  return taken;
}

}  // namespace

InheritedOutages outages_to_inherit(const LastSolution& last, const std::set<CenterId>& absent, CenterId heir,
                                    const grid::Model& own) {
  const auto is_neighbour = [&](const grid::HalfTie& tie) { return absent.contains(tie.peer); };
  std::map<std::uint64_t, Ties> taken;
  // After an amendment of the physics, the saved states may not fit.
  if (last.inputs && std::ranges::any_of(own.grid.ties, is_neighbour)) {
    std::ignore = flaw_in([&] { taken = ties_in_states(last, absent); });
  }
  const auto is_in_the_model = [&](std::uint32_t id) {
    return std::ranges::count(own.grid.ties, TieId{id}, &grid::HalfTie::id) > 0;
  };
  for (const peer::OutageResult& outage : last.assessment.outages()) {
    for (const std::uint32_t tie : outage.lost_ties()) {
      if (absent.contains(CenterId{outage.center()}) && is_in_the_model(tie)) {
        taken[outage.key()].insert(tie);
      }
    }
  }
  std::set<Ties> studied;
  for (const grid::Outage& outage : own.outages) {
    if (outage.branches.empty() && outage.generators.empty() && outage.dc_lines.empty() && outage.further.empty()) {
      const auto ids = outage.ties | std::views::transform([&](auto tie) { return raw(own.grid.ties[tie].id); });
      studied.emplace(ids.begin(), ids.end());
    }
  }
  InheritedOutages outages;
  for (const auto& [key, ties] : taken) {
    if (std::ranges::all_of(ties, is_in_the_model) && studied.insert(ties).second) {
      center::InheritedOutage& outage = *outages.Add();
      outage.set_key(inherited_key(key, heir));
      outage.mutable_ties()->Add(ties.begin(), ties.end());
    }
  }
  return outages;
}

ExtendedModel::Solver ExtendedModel::with(const Solver& plain, const InheritedOutages& outages) {
  if (outages.empty()) {
    return plain;
  }
  std::string name;
  for (const center::InheritedOutage& outage : outages) {
    name += fmt::format("{} {};", outage.key(), fmt::join(outage.ties(), " "));
  }
  const std::scoped_lock lock(mutex_);
  if (plain_.lock() != plain || outages_ != name) {
    grid::Model model = plain->model();
    std::vector<solver::OutageKey> keys(plain->keys().begin(), plain->keys().end());
    for (const center::InheritedOutage& inherited : outages) {
      grid::Outage& outage = model.outages.emplace_back();
      outage.id = fmt::format("absent-owners-tie-{}", fmt::join(inherited.ties(), "-"));
      for (const std::uint32_t id : inherited.ties()) {
        const auto tie = std::ranges::find(model.grid.ties, TieId{id}, &grid::HalfTie::id);
        require(tie != model.grid.ties.end(), "an inherited outage is of the center's own ties");
        outage.ties.push_back(static_cast<std::int32_t>(tie - model.grid.ties.begin()));
      }
      keys.push_back(solver::OutageKey{inherited.key()});
    }
    extended_ = solver::AreaSolver::create(plain->center(), std::move(model), std::move(keys), plain->physics());
    plain_ = plain;
    outages_ = std::move(name);
  }
  return extended_;
}

}  // namespace tieline::study
