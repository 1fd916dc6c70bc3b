#include "study/slack_bound.hpp"

#include <cmath>
#include <ranges>

#include "solver/area/slack_weight.hpp"
#include "solver/island.hpp"
#include "study/own_network.hpp"

namespace tieline::study {
namespace {

constexpr int most_doublings = 30;
constexpr double endless_slack = widest_slack_move * (1U << most_doublings);

using IslandStates = google::protobuf::RepeatedPtrField<center::IslandState>;

/// How far the slack can go, to a factor of two, before a further unit reaches a limit. Within that, there is nothing
/// more to see.
SlackSpan plain_span(const grid::Grid& area) {
  const auto end = [&](const auto& room_mw) {
    int fewest = most_doublings;
    for (const grid::Generator& unit : area.generators) {
      const double weight_mw = std::isinf(unit.pmax_mw) ? solver::unlimited_unit_mw : unit.pmax_mw;
      if (const double moves = room_mw(unit) / weight_mw / widest_slack_move; unit.in_service && moves >= 1) {
        fewest = std::min(fewest, std::ilogb(moves));
      }
    }
    return std::ldexp(widest_slack_move, fewest);
  };
  return {-end([](const grid::Generator& unit) { return unit.pg_mw - unit.pmin_mw; }),
          end([](const grid::Generator& unit) { return unit.pmax_mw - unit.pg_mw; })};
}

// An island whose ties are all open at their far ends counts as untied, though another center's changes made it so.
bool is_watched(const center::IslandState& island, const std::vector<bool>& is_apart) {
  const auto reaches_a_tie = [&](std::uint32_t bus) { return bus < is_apart.size() && !is_apart[bus]; };
  return island.island() < solver::first_untied_island || std::ranges::any_of(island.buses(), reaches_a_tie);
}

IslandSlacks watched_slacks(const IslandStates& islands, const std::vector<bool>& is_apart) {
  IslandSlacks slacks;
  for (const center::IslandState& island : islands) {
    if (island.has_state() && is_watched(island, is_apart)) {
      slacks[island.island()] = island.state().slack();
    }
  }
  return slacks;
}

/// What a solution has shown of one center's slack.
struct Shown {
  SlackSpan base_case;
  SlackSpan outages;
  bool has_shortfall = false;
  std::optional<double> surplus_mw;
  double scheduled_surplus_mw = 0;
};

/// Why the center's watched islands have no solution, of those that have none.
std::set<peer::Reason> unsolved_islands(const google::protobuf::RepeatedPtrField<peer::Island>& islands,
                                        CenterId center, const IslandStates& parts, const std::vector<bool>& is_apart) {
  const auto lacks_state = [&](const center::IslandState& own) {
    return !own.has_state() && is_watched(own, is_apart);
  };
  std::set<peer::Reason> reasons;
  for (const peer::Island& island : islands) {
    if (island.no_solution() != peer::REASON_NONE &&
        std::ranges::count(island.members(), raw(center), &peer::Island::Member::center) > 0 &&
        (!island.ties().empty() || std::ranges::any_of(parts, lacks_state))) {
      reasons.insert(island.no_solution());
    }
  }
  return reasons;
}

Shown shown_by(const LastSolution& solution, const solver::ChosenOutages& chosen, CenterId center) {
  if (!solution.shares_slack) {
    return {};
  }
  Shown shown;
  const auto network = solution.inputs ? std::make_unique<OwnNetwork>(*solution.inputs) : nullptr;
  const std::vector<bool> is_apart = network ? network->buses_apart() : std::vector<bool>();
  const IslandSlacks base = watched_slacks(solution.area.islands(), is_apart);
  for (const double slack : base | std::views::values) {
    shown.base_case.add(slack);
  }
  if (network) {
    shown.surplus_mw = network->tied_surplus_mw(base.empty() ? 0 : base.begin()->second);
    shown.scheduled_surplus_mw = network->tied_surplus_mw(0);
  }
  shown.has_shortfall =
      !unsolved_islands(solution.assessment.islands(), center, solution.area.islands(), is_apart).empty();
  std::vector<const peer::OutageResult*> outages;
  for (const peer::OutageResult& outage : solution.assessment.outages()) {
    if (!chosen || chosen->contains(solver::OutageKey{outage.key()})) {
      outages.push_back(&outage);
      shown.has_shortfall |=
          outage.no_solution() == peer::REASON_SHORTFALL || outage.settled().no_solution() == peer::REASON_SHORTFALL;
    }
  }
  shown.outages = shown.base_case;
  for (const OutageSlack& each : outage_slacks(base, *solution.states, solution.assessment, outages)) {
    shown.outages.add(each.slack);
  }
  return shown;
}

}  // namespace

SlackBound::SlackBound(const LastSolution& solution, const solver::ChosenOutages& outages, const Inputs& stated,
                       const Inputs& studied) {
  const Shown shown = shown_by(solution, outages, studied.solver->center());
  const OwnNetwork network(studied);
  // What this center itself has left to the slack since then, as a share of its own units.
  const double weight_mw = network.tied_weight_mw();
  const double left = shown.surplus_mw && weight_mw > 0
                          ? (shown.scheduled_surplus_mw - OwnNetwork(stated).tied_surplus_mw(0)) / weight_mw
                          : 0;
  const auto around = [&, plain = plain_span(network.grid())](const SlackSpan& seen, int sharing) {
    SlackSpan own;
    own.add(left / std::max(sharing, 1));
    return SlackSpan{std::min(seen.least + own.least - widest_slack_move, plain.least),
                     std::max(seen.most + own.most + widest_slack_move, plain.most)};
  };
  // It does not know the others' units. So it takes every center to be as large, and an outage to take one at most.
  base_case_ = around(shown.base_case, solution.record.areas_size());
  outages_ = around(shown.outages, solution.record.areas_size() - 1);
  needs_whole_headroom_ = shown.has_shortfall;
  is_apart_ = network.buses_apart();
  published_surplus_mw_ = shown.surplus_mw;
  surplus_mw_ = {network.tied_surplus_mw(base_case_.least), network.tied_surplus_mw(base_case_.most)};
}

void SlackBound::hide_limits(grid::Grid& area) const {
  for (grid::Generator& unit : area.generators) {
    if (!needs_whole_headroom_ && !is_apart_.at(unit.bus)) {
      unit.least_limited_slack = outages_.least;
      unit.most_limited_slack = outages_.most;
    }
  }
}

void SlackBound::declare(peer::JoinedStudy& joined) const {
  if (published_surplus_mw_) {
    peer::BaseSpan& span = *joined.mutable_span();
    span.set_least(static_cast<float>(base_case_.least));
    span.set_most(static_cast<float>(base_case_.most));
    span.set_least_more_mw(static_cast<float>(surplus_mw_.least - *published_surplus_mw_));
    span.set_most_more_mw(static_cast<float>(surplus_mw_.most - *published_surplus_mw_));
  }
}

IslandSlacks SlackBound::watched_in(const IslandStates& islands) const {
  return watched_slacks(islands, is_apart_);
}

// An island without a state may have failed beyond the span. Only a shortfall shows that no unit lacked a limit.
bool SlackBound::allows_base_case(CenterId center, const peer::BaseResult& base, const IslandStates& islands) const {
  std::set<peer::Reason> unproved = unsolved_islands(base.islands(), center, islands, is_apart_);
  unproved.erase(peer::REASON_SHORTFALL);
  const IslandSlacks slacks = watched_in(islands);
  return (unproved.empty() || needs_whole_headroom_) &&
         std::ranges::all_of(slacks | std::views::values, [this](double slack) { return base_case_.contains(slack); });
}

bool SlackBound::is_unbalanced(const Inputs& studied, const std::vector<peer::BaseSpan>& others) const {
  if (!published_surplus_mw_) {
    return false;
  }
  SlackSpan common{-endless_slack, endless_slack};
  SlackSpan more_mw{-*published_surplus_mw_, -*published_surplus_mw_};
  for (const peer::BaseSpan& other : others) {
    common = {std::max<double>(common.least, other.least()), std::min<double>(common.most, other.most())};
    more_mw = {more_mw.least + other.least_more_mw(), more_mw.most + other.most_more_mw()};
  }
  const OwnNetwork network(studied);
  return (common.least > -endless_slack && more_mw.least + network.tied_surplus_mw(common.least) > 0) ||
         (common.most < endless_slack && more_mw.most + network.tied_surplus_mw(common.most) < 0);
}

}  // namespace tieline::study
