#include "study/slacks.hpp"

#include "solver/codec/boundary_code.hpp"
#include "solver/island.hpp"
#include "solver/results/results.hpp"

namespace tieline::study {
namespace {

void add_slack(const IslandSlacks& base, const center::OutageState& state, OutageSlack stage,
               std::vector<OutageSlack>& slacks) {
  const auto found = base.find(state.island());
  if (found != base.end() && (state.has_saved() || state.has_batch())) {
    const center::BatchState& batch = state.batch();
    stage.island = state.island();
    stage.slack = state.has_saved()
                      ? state.saved().slack()
                      : found->second + solver::BoundaryGrid(batch.exponents()).unpack(batch.boundary()).back();
    slacks.push_back(stage);
  }
}

}  // namespace

IslandSlacks shared_base_slacks(const center::AreaResults& results) {
  IslandSlacks slacks;
  for (const center::IslandState& part : results.islands()) {
    if (part.island() < solver::first_untied_island && part.has_state()) {
      slacks[part.island()] = part.state().slack();
    }
  }
  return slacks;
}

std::vector<OutageSlack> outage_slacks(const center::AreaResults& results, const std::string& states,
                                       const peer::Assessment& assessment) {
  const auto& all = assessment.outages();
  return outage_slacks(shared_base_slacks(results), states, assessment, {all.pointer_begin(), all.pointer_end()});
}

std::vector<OutageSlack> outage_slacks(const IslandSlacks& base, const std::string& states,
                                       const peer::Assessment& assessment,
                                       const std::vector<const peer::OutageResult*>& outages) {
  const solver::StateIndex index({std::shared_ptr<void>(), &states}, assessment.outages());
  std::vector<OutageSlack> slacks;
  const auto add = [&](const peer::OutageResult& stage) {
    for (const auto& state : index.find(solver::OutageKey{stage.key()}).value_or(std::vector<center::OutageState>())) {
      add_slack(base, state, {.key = stage.key(), .is_solved = stage.no_solution() == peer::REASON_NONE}, slacks);
    }
  };
  for (const peer::OutageResult* outage : outages) {
    add(*outage);
    if (outage->has_settled()) {
      add(outage->settled());
    }
  }
  return slacks;
}

std::vector<OutageSlack> outage_slacks(const IslandSlacks& base, const center::Detail& detail) {
  std::vector<OutageSlack> slacks;
  for (const center::OutageState& state : detail.states()) {
    add_slack(base, state, {.key = state.key()}, slacks);
  }
  for (const center::BareStates& bare : detail.bare_states()) {
    const auto found = base.find(bare.island());
    const solver::BoundaryGrid grid(bare.exponents());
    std::string_view left = bare.boundaries();
    for (int index = 0; found != base.end() && index < bare.keys_size(); left.remove_prefix(bare.sizes(index++))) {
      slacks.push_back(
          {bare.keys(index), bare.island(), found->second + grid.unpack(left.substr(0, bare.sizes(index))).back()});
    }
  }
  return slacks;
}

}  // namespace tieline::study
