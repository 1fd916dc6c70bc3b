#include "study/headroom.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "study/own_network.hpp"
#include "study/slack_bound.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

/// Of one island.
struct Reserves {
  /// Units that move with the slack until it reaches `end`.
  struct Group {
    double share_mw = 0;
    double end = 0;
  };

  std::vector<Group> absent;
  std::vector<Group> present;

  /// What the stand-ins give past their told ends, others could give instead.
  [[nodiscard]] bool cover(double slack) const {
    constexpr double least_mw = 1e-3;
    double spare_mw = 0;
    for (const auto* groups : {&absent, &present}) {
      for (const auto& [share_mw, end] : *groups) {
        const double room = end * slack > 0 ? std::abs(end) - std::abs(slack) : 0;
        const double overdrawn = groups == &absent ? std::min(std::abs(end), -room * share_going_on(end)) : 0;
        spare_mw += share_mw * (room > 0 ? room : -overdrawn);
      }
    }
    return spare_mw > -least_mw;
  }
};

std::map<std::uint32_t, Reserves> reserves_of(const Inputs& own, const peer::StudyInputs& all,
                                              const peer::BaseResult& base,
                                              const solver::PerCenter<peer::Equivalent>& others) {
  std::map<std::uint32_t, Reserves> reserves;
  std::map<std::uint32_t, Reserves*> by_tie;
  const OwnNetwork network(own);
  for (int number = 0; number < base.islands_size(); ++number) {
    Reserves& island = reserves[number];
    for (const std::uint32_t tie : base.islands(number).ties()) {
      by_tie[tie] = &island;
    }
    for (const solver::Unit& unit : network.units_in(base.islands(number))) {
      if (const double share_mw = unit.weight * network.base_mva(); share_mw > 0) {
        island.present.push_back({share_mw, unit.room_up / unit.weight});
        island.present.push_back({share_mw, -unit.room_down / unit.weight});
      }
    }
  }
  const auto add = [&](const auto& headrooms, std::vector<Reserves::Group> Reserves::* groups) {
    for (const peer::StudyInputs::Headroom& each : headrooms) {
      if (const auto island = by_tie.find(each.tie()); island != by_tie.end()) {
        (island->second->*groups).push_back({each.share_pu() * solver::base_mva_at(base.base_decades()), each.told()});
      }
    }
  };
  for (const peer::StudyInputs::StandIn& stand_in : all.stand_ins()) {
    add(stand_in.headroom(), &Reserves::absent);
  }
  for (const auto& [center, equivalent] : others) {
    if (std::ranges::count(all.stand_ins(), raw(center), &peer::StudyInputs::StandIn::center) == 0) {
      add(headroom_of(equivalent), &Reserves::present);
    }
  }
  return reserves;
}

}  // namespace

double share_going_on(double told) {
  const double near = std::abs(told);
  return 2 * near < farthest_slack ? near / (farthest_slack - near) : 1;
}

std::set<std::uint64_t> on_doubtful_headroom(const Inputs& own, const peer::StudyInputs& all,
                                             const peer::BaseResult& base,
                                             const solver::PerCenter<peer::Equivalent>& others,
                                             const peer::Assessment& estimate, const solver::AreaRecord& record) {
  std::set<std::uint64_t> keys;
  if (own.solver->physics().slack == SlackRule::shared) {
    const std::map<std::uint32_t, Reserves> reserves = reserves_of(own, all, base, others);
    for (const OutageSlack& each : outage_slacks(record.results, record.states, estimate)) {
      if (each.is_solved && !reserves.at(each.island).cover(each.slack)) {
        keys.insert(each.key);
      }
    }
  }
  return keys;
}

}  // namespace tieline::study
