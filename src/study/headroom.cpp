#include "study/headroom.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

#include "study/own_network.hpp"
#include "study/slacks.hpp"
#include "study/stand_in.hpp"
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

    /// By another center's, whose true end is not known.
    [[nodiscard]] double most_given_mw(double slack) const { return end * slack > 0 ? share_mw * slack : 0; }
  };

  std::vector<Group> absent;
  std::vector<Group> present;
  double last_slack = 0;
  /// What the other centers together added to their output, after some outage of the latest solution.
  double proved_mw = 0;

  /// What the stand-ins give, their centers have given before, or own units could give, but for those that are `lost`.
  [[nodiscard]] bool cover(double slack, const auto& lost) const {
    constexpr double least_mw = 0.1;
    const double known_slack = std::clamp(slack, std::min(last_slack, 0.0), std::max(last_slack, 0.0));
    double unproved_mw = std::abs(given_mw(slack) - given_mw(known_slack));
    double added_mw = added_by_others_mw(last_slack, slack);
    bool has_proof = slack > 0 && !lost.splits;
    for (auto group = present.begin(); unproved_mw > least_mw && group != present.end(); ++group) {
      if (!group->generator) {
        has_proof = has_proof && !lost(*group);
      } else if (group->end * slack > 0 && !lost(*group)) {
        const double spare_mw = group->share_mw * std::max(std::abs(group->end) - std::abs(slack), 0.0);
        unproved_mw -= spare_mw;
        added_mw -= spare_mw;
      }
    }
    return unproved_mw <= least_mw || (has_proof && added_mw < proved_mw);
  }

  [[nodiscard]] double added_by_others_mw(double from, double to) const {
    double sum_mw = given_mw(to) - given_mw(from);
    for (const Group& group : present) {
      sum_mw += group.generator ? 0 : group.most_given_mw(to) - group.most_given_mw(from);
    }
    return sum_mw;
  }

  /// How much less the island draws after an outage of own units, which takes the slack `from` one value `to` another.
  /// Nothing if one of them shares no slack.
  [[nodiscard]] std::optional<double> fall_of_demand_mw(const grid::Outage& outage, double from, double to) const {
    if (!shares_slack(outage)) {
      return std::nullopt;
    }
    double fall_mw = -added_by_others_mw(from, to);
    for (const Group& group : present) {
      if (group.generator) {
        const auto given = [&](double slack) {
          return group.share_mw * std::clamp(slack, std::min(group.end, 0.0), std::max(group.end, 0.0));
        };
        // Each unit has two groups, one for each direction.
        fall_mw += given(from) -
                   (std::ranges::count(outage.generators, *group.generator) > 0 ? -group.output_mw / 2 : given(to));
      }
    }
    return fall_mw;
  }

  [[nodiscard]] bool shares_slack(const grid::Outage& outage) const {
    return std::ranges::all_of(
        outage.generators, [&](std::int32_t row) { return std::ranges::count(present, row, &Group::generator) > 0; });
  }

  /// By the stand-ins.
  [[nodiscard]] double given_mw(double slack) const {
    double sum_mw = 0;
    for (const Group& group : absent) {
      const double end = group.end * slack > 0 ? std::abs(group.end) : 0;
      const double past = std::abs(slack) - end;
      sum_mw += group.share_mw * (past > 0 ? end + std::min(end, past * share_going_on(end)) : std::abs(slack));
    }
    return std::copysign(sum_mw, slack);
  }
};

/// The units that a stage of an outage may have stopped or cut off.
struct Loss {
  CenterId owner{};
  bool splits = false;
  bool has_rounds = false;
  const grid::Outage* own = nullptr;  ///< If it is this center's.
  std::optional<double> dark_mw;      ///< The generation at this center's buses that it darkens.
  bool fires_scheme = false;          ///< One of this center's.

  /// Of another center, it is not known what its outages take out, or what its schemes trip in a round.
  bool operator()(const Reserves::Group& group) const {
    if (!group.generator) {
      return has_rounds || group.center == owner;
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
      loss.has_rounds = stage->rounds() > 0;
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

/// The output that an outage of own units took from the latest solution, less all that the other own units could add.
/// Nothing if it also took a unit that shares no slack, which may have drawn power.
double proved_by(const grid::Outage& outage, const Reserves& island, double slack, double fall_of_demand_mw) {
  /// The network's losses may have fallen, and made up the rest.
  constexpr double least_share_replaced = 0.95;
  if (!island.shares_slack(outage)) {
    return 0;
  }
  double lost_mw = 0;
  double spare_mw = 0;
  for (std::size_t next = 0; next < island.present.size(); next += 2) {
    const Reserves::Group& up = island.present[next];
    const double moved = std::min(std::max(slack, island.present[next + 1].end), up.end);
    if (std::ranges::count(outage.generators, up.generator.value()) > 0) {
      lost_mw += up.output_mw + up.share_mw * moved;
    } else {
      spare_mw += up.share_mw * (up.end - moved);
    }
  }
  return std::min(least_share_replaced * lost_mw, lost_mw - fall_of_demand_mw) - spare_mw;
}

double export_mw(const auto& solution, const peer::Island& island, CenterId self) {
  double sum_mw = 0;
  for (const peer::TieFlow& tie : solution.ties()) {
    if (std::ranges::binary_search(island.ties(), tie.id())) {
      sum_mw += (CenterId{tie.from_center()} == self ? tie.p_from_mw() : 0) +
                (CenterId{tie.to_center()} == self ? tie.p_to_mw() : 0);
    }
  }
  return sum_mw;
}

/// What the study has found, by which a proof is corrected.
struct Findings {
  std::map<std::uint32_t, double> base_slacks;
  std::vector<OutageSlack> slacks;
  std::map<std::uint64_t, Loss> losses;
};

/// By the key of each outage of own units that the study has solved in that island.
std::map<std::uint64_t, double> falls_of_demand_mw(const Findings& found, std::uint32_t number,
                                                   const Reserves& island) {
  std::map<std::uint64_t, double> falls_mw;
  for (const OutageSlack& each : found.slacks) {
    if (const grid::Outage* outage = found.losses.at(each.key).own;
        each.is_solved && each.island == number && outage != nullptr && !outage->generators.empty()) {
      if (const auto fall_mw = island.fall_of_demand_mw(*outage, found.base_slacks.at(number), each.slack)) {
        falls_mw[each.key] = *fall_mw;
      }
    }
  }
  return falls_mw;
}

/// What the other centers gave together says nothing of the absent ones, once a present one has other readings.
void recall(const LastSolution& last, const peer::BaseResult& base, bool others_changed, const Findings& found,
            std::map<std::uint32_t, Reserves>& reserves) {
  std::map<std::uint32_t, Reserves> before;
  std::map<std::uint64_t, const grid::Outage*> replaced;
  double yielding_load_mw = 0;
  if (last.inputs && !others_changed) {
    before = reserves_of(*last.inputs, {}, last.base, {});
    yielding_load_mw = OwnNetwork(*last.inputs).yielding_load_mw();
    const solver::AreaSolver& solver = *last.inputs->solver;
    for (std::size_t place = 0; place < solver.keys().size(); ++place) {
      if (const grid::Outage& outage = solver.model().outages.at(place);
          !outage.generators.empty() && outage.further.empty() && outage.dc_lines.empty() &&
          last.plainly_solved.contains(solver.keys()[place])) {
        replaced[raw(solver.keys()[place])] = &outage;
      }
    }
  }
  for (const auto& [number, slack] : shared_base_slacks(last.area)) {
    const peer::Island& island = last.base.islands().at(static_cast<int>(number));
    for (auto& [place, now] : reserves) {
      const peer::Island& studied = base.islands(static_cast<int>(place));
      now.last_slack = overlap(island, studied) ? slack : now.last_slack;
      if (replaced.empty() || !found.base_slacks.contains(place) ||
          !std::ranges::equal(island.ties(), studied.ties())) {
        continue;
      }
      // A unit that has reached its limit since is in no equivalent's slope. Only the ties show what it has given.
      const CenterId self = last.inputs->solver->center();
      const double drawn_mw = export_mw(last.assessment, island, self) - export_mw(base, studied, self);
      const double spent_mw = std::max(drawn_mw - now.added_by_others_mw(slack, found.base_slacks.at(place)), 0.0);
      const std::map<std::uint64_t, double> falls_mw = falls_of_demand_mw(found, place, now);
      for (const auto& [key, outage] : replaced) {
        const double fall_mw = falls_mw.contains(key) ? falls_mw.at(key) : yielding_load_mw;
        now.proved_mw = std::max(now.proved_mw, proved_by(*outage, before.at(number), slack, fall_mw) - spent_mw);
      }
    }
  }
}

}  // namespace

double share_going_on(double told) {
  const double near = std::abs(told);
  return 2 * near < farthest_slack ? near / (farthest_slack - near) : 1;
}

Doubts on_doubtful_headroom(const Inputs& own, const peer::StudyInputs& all, const peer::BaseResult& base,
                            const solver::PerCenter<peer::Equivalent>& others, const peer::Assessment& estimate,
                            const solver::AreaRecord& record, const LastSolution& last) {
  Doubts doubts;
  if (own.solver->physics().slack == SlackRule::shared) {
    std::map<std::uint32_t, Reserves> reserves = reserves_of(own, all, base, others);
    const Findings found{.base_slacks = shared_base_slacks(record.results),
                         .slacks = outage_slacks(record.results, record.states, estimate),
                         .losses = losses_of(*own.solver, estimate, record.results)};
    recall(last, base, last.have_others_changed(own, all), found, reserves);
    for (const auto& [island, slack] : found.base_slacks) {
      doubts.base_case |= !reserves.at(island).cover(slack, Loss());
    }
    for (const OutageSlack& each : found.slacks) {
      if (each.is_solved && !reserves.at(each.island).cover(each.slack, found.losses.at(each.key))) {
        doubts.stages.insert(each.key);
      }
    }
  }
  return doubts;
}

}  // namespace tieline::study
