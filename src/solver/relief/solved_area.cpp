#include "solver/relief/solved_area.hpp"

#include <algorithm>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/island.hpp"
#include "solver/islands/island_report.hpp"
#include "solver/results/rebuild.hpp"
#include "solver/results/results.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::solver {
namespace {

void add_tangent(std::uint32_t number, const LinearIsland& island, bool is_rounded,
                 google::protobuf::RepeatedPtrField<peer::Tangent>& tangents) {
  if (const std::vector<std::uint32_t> ties = island.tie_ids(); !ties.empty()) {
    peer::Tangent& tangent = *tangents.Add();
    tangent.set_island(number);
    tangent.mutable_ties()->Add(ties.begin(), ties.end());
    const peer::Jacobian packed = pack(island.jacobian());
    *tangent.mutable_jacobian() = is_rounded ? rounded(packed, tangent.ties_size()) : packed;
  }
}

}  // namespace

RelievedState RelievedState::in(const peer::Assessment& assessment, std::shared_ptr<const std::string> states,
                                const peer::ReliefState& name) {
  const auto& outages = assessment.outages();
  const auto found = std::ranges::find(outages, name.outage(), &peer::OutageResult::key);
  if (!name.has_outage() || found == outages.end()) {
    return {name};
  }
  const StateIndex index(std::move(states), outages);
  const peer::OutageResult instant = index.with_rotation(assessment, static_cast<int>(found - outages.begin()));
  const auto stage_of = [&](bool is_settled) {
    const peer::OutageResult& result = is_settled && found->has_settled() ? found->settled() : instant;
    return result.no_solution() == peer::REASON_NONE ? OutageStage{result, index.find(OutageKey{result.key()}).value()}
                                                     : OutageStage();
  };
  return {name, stage_of(name.is_settled()), assessment.is_settled() ? stage_of(!name.is_settled()) : OutageStage()};
}

SolvedArea::SolvedArea(std::shared_ptr<const AreaSolver> solver, grid::Snapshot readings,
                       const center::AreaResults& results, RelievedState relieved)
    : solver_(std::move(solver)),
      readings_(std::move(readings)),
      relieved_(std::move(relieved)),
      saved_(std::make_unique<google::protobuf::RepeatedPtrField<center::IslandState>>(results.islands())) {
  peer::BaseResult base;
  require(base.ParseFromString(results.base_result()), "stored results hold a base result");
  AreaAtSnapshot area = at_snapshot(*solver_, readings_);
  division_ = std::make_unique<const Division>(std::move(area.solver), std::move(area.grid), Division::Terms::of(base));
  islands_ = division_->islands_in(base, *saved_);
  for (auto loss = losses_.begin(); const OutageStage* stage : {&relieved_.stage, &relieved_.other_stage}) {
    if (stage->result) {
      loss->darkens = stage->result->islanding();
      for (const center::OutageFindings& findings : findings_of(results, stage->result->key())) {
        loss->load_mw += findings.lost_load_mw();
      }
    }
    ++loss;
  }
}

// Each island's state has those of the whole area, or none.
Moves SolvedArea::moves() const {
  for (const center::OutageState& state : relieved_.stage.states) {
    if (const auto& saved = state.has_batch() ? state.batch().moves() : state.saved().moves(); !saved.empty()) {
      return load_moves(saved);
    }
  }
  return {};
}

const AreaIsland* SolvedArea::island(std::uint32_t number) const {
  const auto found = std::ranges::find(islands_.all, number, &AreaIsland::number);
  return found == islands_.all.end() || found->saved == nullptr ? nullptr : &*found;
}

const AreaIsland* SolvedArea::island_at(grid::BusIndex bus) const {
  const int place = islands_.of_bus[bus];
  return place < 0 || islands_.all[place].saved == nullptr ? nullptr : &islands_.all[place];
}

LinearIsland SolvedArea::linearised(const AreaIsland& island, const OutageStage& stage) const {
  const IslandModel& model = island.model;
  const Settled area(model.solver, model.solver->layout(), *model.grid, *model.network, island.result, *island.saved,
                     Settled::Purpose::reading);
  if (const auto state = std::ranges::find(stage.states, island.number, &center::OutageState::island);
      state != stage.states.end()) {
    return {island, rebuild(area, *state, rotation_of(stage.result.value(), island.number)), true};
  }
  const std::shared_ptr<Problem> problem = area.pose({}, nullptr);
  problem->anchor = anchor_of(*problem->network, island.saved->scope());
  return {island, Interior(problem), stage.result.has_value()};
}

peer::Tangents SolvedArea::tangents() const {
  peer::Tangents all;
  for (const AreaIsland& island : islands_.all) {
    if (is_solved() && island.saved != nullptr && island.number < first_untied_island) {
      add_tangent(island.number, in_relieved_state(island), false, *all.mutable_relieved());
      if (relieved().has_outage()) {
        add_tangent(island.number, in_base_case(island), true, *all.mutable_base());
      }
    }
  }
  return all;
}

}  // namespace tieline::solver
