#include "study/slack_bound.hpp"

#include <cmath>
#include <map>

#include "base/malformed.hpp"
#include "solver/area/slack_weight.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/island.hpp"
#include "solver/results/results.hpp"

namespace tieline::study {
namespace {

constexpr std::uint32_t most_doublings = 30;

double slack_of(const center::OutageState& state, double base_slack) {
  return state.has_saved()
             ? state.saved().slack()
             : base_slack + solver::BoundaryGrid(state.batch().exponents()).unpack(state.batch().boundary()).back();
}

}  // namespace

std::map<std::uint32_t, double> shared_base_slacks(const center::AreaResults& results) {
  std::map<std::uint32_t, double> slacks;
  for (const center::IslandState& part : results.islands()) {
    if (part.island() < solver::first_untied_island && part.has_state()) {
      slacks[part.island()] = part.state().slack();
    }
  }
  return slacks;
}

void declare_plain_span(const grid::Grid& at_snapshot, peer::JoinedStudy& joined) {
  const auto doublings = [&](const auto& room_mw) {
    std::uint32_t fewest = most_doublings;
    for (const grid::Generator& unit : at_snapshot.generators) {
      const double weight_mw = std::isinf(unit.pmax_mw) ? solver::unlimited_unit_mw : unit.pmax_mw;
      if (const double moves = room_mw(unit) / weight_mw / widest_slack_move; unit.in_service && moves >= 1) {
        fewest = std::min<std::uint32_t>(fewest, std::ilogb(moves));
      }
    }
    return fewest;
  };
  joined.set_slack_doublings_up(doublings([](const grid::Generator& unit) { return unit.pmax_mw - unit.pg_mw; }));
  joined.set_slack_doublings_down(doublings([](const grid::Generator& unit) { return unit.pg_mw - unit.pmin_mw; }));
}

SlackReach::Span plain_span(const std::vector<const peer::JoinedStudy*>& others) {
  std::uint32_t up = most_doublings;
  std::uint32_t down = most_doublings;
  for (const peer::JoinedStudy* other : others) {
    up = std::min(up, other->slack_doublings_up());
    down = std::min(down, other->slack_doublings_down());
  }
  return {-widest_slack_move * (1U << down), widest_slack_move * (1U << up)};
}

std::vector<OutageSlack> outage_slacks(const center::AreaResults& results, const std::string& states,
                                       const peer::Assessment& assessment) {
  const std::map<std::uint32_t, double> shared = shared_base_slacks(results);
  const solver::StateIndex index({std::shared_ptr<void>(), &states}, assessment.outages());
  std::vector<OutageSlack> slacks;
  const auto add = [&](const peer::OutageResult& stage) {
    for (const auto& state : index.find(solver::OutageKey{stage.key()}).value_or(std::vector<center::OutageState>())) {
      if (const auto base = shared.find(state.island());
          base != shared.end() && (state.has_saved() || state.has_batch())) {
        slacks.push_back(
            {stage.key(), state.island(), slack_of(state, base->second), stage.no_solution() == peer::REASON_NONE});
      }
    }
  };
  for (const peer::OutageResult& outage : assessment.outages()) {
    add(outage);
    if (outage.has_settled()) {
      add(outage.settled());
    }
  }
  return slacks;
}

SlackReach slack_reach(const Outcome& outcome, bool with_outages) {
  center::AreaResults results;
  peer::Assessment assessment;
  require(results.ParseFromString(outcome->results()) &&
              (!with_outages || assessment.ParseFromString(outcome->assessment())),
          "a study's results can be read");
  SlackReach reach;
  for (const auto& [island, slack] : shared_base_slacks(results)) {
    reach.base_case.add(slack);
  }
  if (with_outages) {
    for (const OutageSlack& each : outage_slacks(results, outcome->states(), assessment)) {
      reach.outages.add(each.slack);
    }
  }
  return reach;
}

Order without_own_changes(const center::StudyOrder& order, bool with_outages) {
  auto unchanged = std::make_shared<center::StudyOrder>(order);
  unchanged->clear_changes();
  unchanged->set_without_own_forecast(true);
  if (!with_outages) {
    unchanged->clear_all_outages();
    unchanged->clear_outages();
  }
  return unchanged;
}

}  // namespace tieline::study
