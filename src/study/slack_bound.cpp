#include "study/slack_bound.hpp"

#include <cmath>
#include <map>
#include <ranges>

#include "base/malformed.hpp"
#include "solver/area/slack_weight.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/island.hpp"
#include "solver/results/results.hpp"
#include "study/last_solution.hpp"
#include "study/own_network.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

constexpr std::uint32_t most_doublings = 30;

double slack_of(const center::OutageState& state, double base_slack) {
  return state.has_saved()
             ? state.saved().slack()
             : base_slack + solver::BoundaryGrid(state.batch().exponents()).unpack(state.batch().boundary()).back();
}

/// Of a study that is done.
struct Parsed {
  explicit Parsed(const center::StudyOutcome& outcome) {
    require(results.ParseFromString(outcome.results()) && assessment.ParseFromString(outcome.assessment()),
            "a study's results can be read");
  }

  [[nodiscard]] std::set<std::uint64_t> shortfalls() const {
    std::set<std::uint64_t> keys;
    for (const peer::OutageResult& outage : assessment.outages()) {
      for (const peer::OutageResult* stage : {&outage, &outage.settled()}) {
        if (stage->no_solution() == peer::REASON_SHORTFALL) {
          keys.insert(stage->key());
        }
      }
    }
    return keys;
  }

  center::AreaResults results;
  peer::Assessment assessment;
};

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

SlackSpan plain_span(const std::vector<const peer::JoinedStudy*>& others) {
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

BeyondBound::BeyondBound(const center::StudyOutcome& outcome, std::shared_ptr<const Inputs> own, SlackSpan plain)
    : own_(std::move(own)), plain_(plain), is_refused_(outcome.failure() != peer::STUDY_FAILURE_NONE) {
  if (is_refused_) {
    return;
  }
  const Parsed studied(outcome);
  const SlackSpan allowed = allowed_around({});
  for (const auto& [island, slack] : shared_base_slacks(studied.results)) {
    if (!allowed.contains(slack)) {
      base_slacks_.push_back(slack);
    }
  }
  outage_slacks_ = outage_slacks(studied.results, outcome.states(), studied.assessment);
  std::erase_if(outage_slacks_, [&](const OutageSlack& each) { return allowed.contains(each.slack); });
  shortfalls_ = studied.shortfalls();
}

SlackSpan BeyondBound::allowed_around(const SlackSpan& usual) const {
  return {std::min(usual.least - widest_slack_move, plain_.least),
          std::max(usual.most + widest_slack_move, plain_.most)};
}

// By this center's own schedules, since the neighbours' answers to a study with no solution are what must not show.
bool BeyondBound::is_made_up_for(const center::StudyOutcome::Balance& usual) const {
  const OwnNetwork network(*own_);
  const center::StudyOutcome::Balance& from = beneath_ ? *beneath_ : usual;
  const auto excess_mw = [&](double slack) {
    return network.tied_surplus_mw(slack) - from.own_surplus_mw() + from.others_share_mw() * (slack - from.slack());
  };
  SlackSpan span;
  span.add(usual.slack());
  const SlackSpan allowed = allowed_around(span);
  return excess_mw(allowed.least) <= 0 && excess_mw(allowed.most) >= 0;
}

void BeyondBound::compare(const center::StudyOutcome& usual) {
  has_been_compared_ = true;
  is_refused_ = is_refused_ && !is_made_up_for(usual.balance());
  const Parsed parsed(usual);
  SlackSpan base_case;
  for (const auto& [island, slack] : shared_base_slacks(parsed.results)) {
    base_case.add(slack);
  }
  std::erase_if(base_slacks_, [&](double slack) { return allowed_around(base_case).contains(slack); });

  SlackSpan outages = base_case;
  for (const OutageSlack& each : outage_slacks(parsed.results, usual.states(), parsed.assessment)) {
    outages.add(each.slack);
  }
  const SlackSpan allowed = allowed_around(outages);
  std::erase_if(outage_slacks_, [&](const OutageSlack& each) { return allowed.contains(each.slack); });
  const std::set<std::uint64_t> known = parsed.shortfalls();
  std::erase_if(shortfalls_, [&](std::uint64_t key) {
    return known.contains(key) || allowed.contains(usual.balance().others_end());
  });
}

center::StudyOutcome moved_too_far() {
  center::StudyOutcome refusal;
  refusal.set_failure(peer::STUDY_FAILURE_RATE_LIMITED);
  refusal.set_moves_slack_too_far(true);
  return refusal;
}

// If no comparison has a solution, nothing says that the changes are why the study has none.
center::StudyOutcome BeyondBound::withhold(center::StudyOutcome outcome) const {
  if (!base_slacks_.empty() || (is_refused_ && has_been_compared_)) {
    return moved_too_far();
  }
  return without_stages(std::move(outcome), stages());
}

std::set<std::uint64_t> BeyondBound::stages() const {
  std::set<std::uint64_t> keys = shortfalls_;
  for (const OutageSlack& each : outage_slacks_) {
    keys.insert(each.key);
  }
  return keys;
}

center::StudyOutcome without_stages(center::StudyOutcome outcome, const std::set<std::uint64_t>& stages) {
  if (!stages.empty()) {
    Parsed studied(outcome);
    outcome.set_outages_beyond_bound(withhold_stages(stages, studied.assessment, studied.results));
    outcome.set_assessment(studied.assessment.SerializeAsString());
    outcome.set_results(studied.results.SerializeAsString());
  }
  return outcome;
}

center::StudyOutcome::Balance balance_of(const Inputs& own, const center::AreaResults& results,
                                         const peer::BaseResult& base,
                                         const solver::PerCenter<peer::Equivalent>& others) {
  center::StudyOutcome::Balance balance;
  for (const auto& [island, slack] : shared_base_slacks(results)) {
    balance.set_slack(std::abs(slack) > std::abs(balance.slack()) ? slack : balance.slack());
  }
  balance.set_own_surplus_mw(OwnNetwork(own).tied_surplus_mw(balance.slack()));
  double up_pu = 0;
  double down_pu = 0;
  for (const peer::Equivalent& equivalent : others | std::views::values) {
    for (const peer::StudyInputs::Headroom& each : headroom_of(equivalent)) {
      (each.told() > 0 ? up_pu : down_pu) += each.share_pu();
      // What is told has been rounded down to a power of two.
      balance.set_others_end(std::max(balance.others_end(), 2 * each.told()));
    }
  }
  balance.set_others_share_mw(std::max(up_pu, down_pu) * solver::base_mva_at(base.base_decades()));
  return balance;
}

center::StudyOrder without_changes(center::StudyOrder order, bool with_outages) {
  order.clear_changes();
  order.clear_layers();
  order.clear_title();
  order.set_is_comparison(true);
  if (!with_outages) {
    order.clear_all_outages();
    order.clear_outages();
  }
  return order;
}

}  // namespace tieline::study
