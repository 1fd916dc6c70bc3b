#include "study/headroom.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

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
    CenterId center{};
    std::optional<std::int32_t> generator;  ///< Its row, if it is one of this center's own,
    double output_mw = 0;                   ///< and its schedule.
  };

  std::vector<Group> absent;
  std::vector<Group> present;

  /// What the stand-ins give past their told ends, others could give instead, but for those that are `lost`.
  [[nodiscard]] bool cover(double slack, const auto& lost) const {
    constexpr double least_mw = 1e-3;
    const auto room = [slack](double end) { return end * slack > 0 ? std::abs(end) - std::abs(slack) : 0; };
    double spare_mw = least_mw;
    for (const Group& group : absent) {
      const double left = room(group.end);
      spare_mw += group.share_mw * (left > 0 ? left : std::max(-std::abs(group.end), left * share_going_on(group.end)));
    }
    for (auto group = present.begin(); spare_mw <= 0 && group != present.end(); ++group) {
      spare_mw += lost(*group) ? 0 : group->share_mw * std::max(room(group->end), 0.0);
    }
    return spare_mw > 0;
  }
};

/// The units that a stage of an outage may have stopped or cut off.
struct Loss {
  CenterId owner{};
  bool splits = false;
  const grid::Outage* own = nullptr;  ///< If it is this center's.
  std::optional<double> dark_mw;      ///< The generation at this center's buses that it darkens.
  bool fires_scheme = false;          ///< One of this center's.

  /// Of another center, it is not known what its outages take out, or which of its buses a split darkens.
  bool operator()(const Reserves::Group& group) const {
    if (!group.generator) {
      return splits || group.center == owner;
    }
    constexpr double rounding_mw = 1e-3;
    return fires_scheme || (dark_mw && group.output_mw < *dark_mw + rounding_mw) ||
           (own != nullptr && (!own->further.empty() || std::ranges::count(own->generators, *group.generator) > 0));
  }
};

/// By the key of each stage.
std::map<std::uint64_t, Loss> losses_of(const solver::AreaSolver& own, const peer::Assessment& estimate,
                                        const center::AreaResults& results) {
  std::map<std::uint64_t, Loss> losses;
  for (std::size_t place = 0; place < own.keys().size(); ++place) {
    losses[raw(own.keys()[place])].own = &own.model().outages.at(place);
  }
  for (const center::OutageFindings& findings : solver::all_findings(results)) {
    Loss& loss = losses[findings.key()];
    if (findings.has_lost_generation_mw()) {
      loss.dark_mw = loss.dark_mw.value_or(0) + findings.lost_generation_mw();
    }
    loss.fires_scheme |= std::ranges::count(findings.moves(), center::Device::SCHEME, &center::Device::kind) > 0;
  }
  for (const peer::OutageResult& outage : estimate.outages()) {
    for (const peer::OutageResult* stage : {&outage, outage.has_settled() ? &outage.settled() : &outage}) {
      Loss& loss = losses[stage->key()];
      loss.owner = CenterId{outage.center()};
      loss.splits = outage.islanding() || stage->islanding();
      loss.own = losses[outage.key()].own;
    }
  }
  return losses;
}

std::map<std::uint32_t, Reserves> reserves_of(const Inputs& own, const peer::StudyInputs& all,
                                              const peer::BaseResult& base,
                                              const solver::PerCenter<peer::Equivalent>& others) {
  std::map<std::uint32_t, Reserves> reserves;
  std::map<std::uint32_t, Reserves*> by_tie;
  const OwnNetwork network(own);
  const std::vector<grid::Generator>& generators = own.solver->model().grid.generators;
  for (int number = 0; number < base.islands_size(); ++number) {
    Reserves& island = reserves[number];
    for (const std::uint32_t tie : base.islands(number).ties()) {
      by_tie[tie] = &island;
    }
    for (const solver::Unit& unit : network.units_in(base.islands(number))) {
      if (const double share_mw = unit.weight * network.base_mva(); share_mw > 0) {
        const auto row = std::ranges::find(generators, unit.element, &grid::Generator::element) - generators.begin();
        for (const double room : {unit.room_up, -unit.room_down}) {
          island.present.push_back({.share_mw = share_mw,
                                    .end = room / unit.weight,
                                    .generator = static_cast<std::int32_t>(row),
                                    .output_mw = unit.scheduled.real() * network.base_mva()});
        }
      }
    }
  }
  const auto add = [&](CenterId center, const auto& headrooms, std::vector<Reserves::Group> Reserves::* groups) {
    for (const peer::StudyInputs::Headroom& each : headrooms) {
      if (const auto island = by_tie.find(each.tie()); island != by_tie.end()) {
        (island->second->*groups)
            .push_back({.share_mw = each.share_pu() * solver::base_mva_at(base.base_decades()),
                        .end = each.told(),
                        .center = center});
      }
    }
  };
  for (const peer::StudyInputs::StandIn& stand_in : all.stand_ins()) {
    add(CenterId{stand_in.center()}, stand_in.headroom(), &Reserves::absent);
  }
  for (const auto& [center, equivalent] : others) {
    if (std::ranges::count(all.stand_ins(), raw(center), &peer::StudyInputs::StandIn::center) == 0) {
      add(center, headroom_of(equivalent), &Reserves::present);
    }
  }
  return reserves;
}

}  // namespace

double share_going_on(double told) {
  const double near = std::abs(told);
  return 2 * near < farthest_slack ? near / (farthest_slack - near) : 1;
}

Doubts on_doubtful_headroom(const Inputs& own, const peer::StudyInputs& all, const peer::BaseResult& base,
                            const solver::PerCenter<peer::Equivalent>& others, const peer::Assessment& estimate,
                            const solver::AreaRecord& record) {
  Doubts doubts;
  if (own.solver->physics().slack == SlackRule::shared) {
    const std::map<std::uint32_t, Reserves> reserves = reserves_of(own, all, base, others);
    for (const auto& [island, slack] : shared_base_slacks(record.results)) {
      doubts.base_case |= !reserves.at(island).cover(slack, [](const auto&) { return false; });
    }
    const std::map<std::uint64_t, Loss> losses = losses_of(*own.solver, estimate, record.results);
    for (const OutageSlack& each : outage_slacks(record.results, record.states, estimate)) {
      if (each.is_solved && !reserves.at(each.island).cover(each.slack, losses.at(each.key))) {
        doubts.stages.insert(each.key);
      }
    }
  }
  return doubts;
}

}  // namespace tieline::study
