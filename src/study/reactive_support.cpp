#include "study/reactive_support.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/islands/island_report.hpp"
#include "solver/results/saved_state.hpp"
#include "solver/switched_solver.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

/// Ordinary changes from one cycle to the next lower a tie by more in one outage of a hundred.
constexpr double least_fall_pu = 0.003;
/// An outage that lowers no tie by this much asks nothing of the absent center that the base case does not.
constexpr double least_own_fall_pu = 0.0003;
/// What an outage does to a tie's voltage may differ by this much from what it did in the latest solution.
constexpr double most_astray_pu = 0.01;
/// And what its settling does to a tie's flow by this much, or by that share.
constexpr double most_astray_mw = 2;
constexpr double most_astray_share = 0.1;
/// Stands for the change of flow on a tie that goes out while the outage settles.
constexpr double whole_flow_mw = 1e9;
/// A base case does not hang on less unproved support than this, nor if its ties would sag less without it.
constexpr double least_mvar = 5;
constexpr double least_sag_pu = 0.02;
/// In Mvar for each pu. It counts even at a tie with no plant behind it, since loads that hang on it may give way.
constexpr double least_stiffness = 1000;

using ByTie = std::map<std::uint32_t, double>;

bool is_solved(const peer::OutageResult& stage) {
  return stage.no_solution() == peer::REASON_NONE;
}

/// Calls `visit` with each island's Jacobian, if it has ties.
void for_each_island(const peer::Equivalent& whole, const auto& visit) {
  for (const peer::Equivalent* island : islands_of(whole)) {
    if (const int ties = island->has_island() ? island->outline().halves_size() : 0; ties > 0) {
      visit(*island, solver::unpack(island->jacobian(), ties));
    }
  }
}

/// The Mvar that an absent center gives more for each pu that the tie's voltage falls.
ByTie absent_stiffness_mvar(const solver::PerCenter<peer::Equivalent>& absent, double base_mva) {
  ByTie stiffness;
  const auto add = [&](const peer::Equivalent& island, const solver::Matrix& jacobian) {
    for (int tie = 0; tie < island.outline().halves_size(); ++tie) {
      stiffness[island.outline().halves(tie).id()] =
          std::max(std::abs(jacobian[2 * tie + 1][2 * tie + 1]) * base_mva, least_stiffness);
    }
  };
  for (const auto& [center, equivalent] : absent) {
    for_each_island(equivalent, add);
  }
  return stiffness;
}

/// The same of this center, as the voltages of all those `ties` fall together.
ByTie own_stiffness_mvar(const peer::Equivalent& own, const ByTie& ties, double base_mva) {
  ByTie stiffness;
  for_each_island(own, [&](const peer::Equivalent& island, const solver::Matrix& jacobian) {
    const auto& halves = island.outline().halves();
    for (int tie = 0; tie < halves.size(); ++tie) {
      for (int other = 0; other < halves.size(); ++other) {
        stiffness[halves[tie].id()] +=
            ties.contains(halves[other].id()) ? jacobian[2 * tie + 1][2 * other + 1] * base_mva : 0;
      }
    }
  });
  return stiffness;
}

/// How this center's flows into the `wanted` ties follow the slack and the voltages at all of its own. The states have
/// only those, and it serves to compare them.
class FlowResponse {
 public:
  /// By tie, of those that are live: the angle and the magnitude.
  using Voltages = std::map<std::uint32_t, std::pair<double, double>>;
  struct Boundary {
    Voltages voltages;
    double slack = 0;
  };

  FlowResponse(const peer::Equivalent& own, const ByTie& wanted, double base_mva)
      : wanted_(wanted), base_mva_(base_mva) {
    for_each_island(own, [this](const peer::Equivalent& island, solver::Matrix jacobian) {
      islands_.emplace_back(&island, std::move(jacobian));
    });
  }

  [[nodiscard]] bool is_wanted(std::uint32_t tie) const { return wanted_.contains(tie); }

  void add_changes_mw(const Boundary& from, const Boundary& to, ByTie& changes) const {
    Voltages moves;
    double mean_turn = 0;
    for (const auto& [tie, before] : from.voltages) {
      if (const auto after = to.voltages.find(tie); after != to.voltages.end()) {
        moves[tie] = {after->second.first - before.first, after->second.second - before.second};
        mean_turn += (moves[tie].first - mean_turn) / static_cast<double>(moves.size());
      } else if (is_wanted(tie)) {
        changes[tie] = whole_flow_mw;
      }
    }
    for (const auto& [island, jacobian] : islands_) {
      const auto& halves = island->outline().halves();
      for (int tie = 0; tie < halves.size(); ++tie) {
        if (!is_wanted(halves[tie].id()) || !moves.contains(halves[tie].id())) {
          continue;
        }
        double change_pu = jacobian[2 * tie][2 * halves.size()] * (to.slack - from.slack);
        for (int other = 0; other < halves.size(); ++other) {
          if (const auto move = moves.find(halves[other].id()); move != moves.end()) {
            change_pu += jacobian[2 * tie][2 * other] * (move->second.first - mean_turn) +
                         jacobian[2 * tie][2 * other + 1] * move->second.second;
          }
        }
        changes[halves[tie].id()] = change_pu * base_mva_;
      }
    }
  }

 private:
  const ByTie& wanted_;
  double base_mva_;
  std::vector<std::pair<const peer::Equivalent*, solver::Matrix>> islands_;
};

/// Empty if `all` lacks the key.
const ByTie& found_in(const std::map<std::uint64_t, ByTie>& all, const peer::OutageResult* stage) {
  static const ByTie none;
  const auto found = stage != nullptr ? all.find(stage->key()) : all.end();
  return found != all.end() ? found->second : none;
}

/// At some of this center's ties, in the states of a solution or a study.
struct TieVoltages {
  ByTie base_case;
  std::map<std::uint64_t, ByTie> stages;       ///< Those that are solved, by key.
  std::map<std::uint64_t, ByTie> settling_mw;  ///< From the instant stage to the settled one, by the outage's key.

  TieVoltages() = default;
  TieVoltages(const Inputs& inputs, const peer::BaseResult& base, const center::AreaResults& results,
              const std::string& states, const peer::Assessment& assessment, const FlowResponse& response) {
    const solver::AreaAtSnapshot area = solver::at_snapshot(*inputs.solver, inputs.readings);
    const solver::Division division(area.solver, area.grid, solver::Division::Terms::of(base));
    const solver::StateIndex index({std::shared_ptr<void>(), &states}, assessment.outages());
    for (const solver::AreaIsland& island : division.islands_in(base, results.islands()).all) {
      const auto is_wanted = [&](const grid::HalfTie& tie) { return response.is_wanted(raw(tie.id)); };
      if (island.saved != nullptr && std::ranges::any_of(island.model.grid->ties, is_wanted)) {
        add(island, index, assessment, response);
      }
    }
  }

  /// Whether a stage's effect on some tie differs from that of its like in the `other` states. Where those do not
  /// tell, nothing has shown that the stand-in bears any effect.
  [[nodiscard]] bool is_astray(const peer::OutageResult& stage, const TieVoltages& other,
                               const peer::OutageResult* like) const {
    const ByTie& theirs = found_in(other.stages, like);
    return std::ranges::any_of(found_in(stages, &stage), [&](const auto& each) {
      const auto& [tie, vm_pu] = each;
      const double their_effect_pu = theirs.contains(tie) ? theirs.at(tie) - other.base_case.at(tie) : 0;
      return std::abs(vm_pu - base_case.at(tie) - their_effect_pu) > most_astray_pu;
    });
  }

  /// Whether devices did something to the ties in the `other` states that they do not here. A stand-in has none.
  [[nodiscard]] bool settles_astray(const peer::OutageResult& outage, const TieVoltages& other,
                                    const peer::OutageResult& like) const {
    if (!other.settling_mw.contains(like.key())) {
      return stages.contains(outage.key());
    }
    const ByTie& own = found_in(settling_mw, &outage);
    return is_astray(last_stage(outage), other, &like.settled()) ||
           std::ranges::any_of(other.settling_mw.at(like.key()), [&](const auto& each) {
             const auto& [tie, their_mw] = each;
             const double off_mw = std::abs(their_mw - (own.contains(tie) ? own.at(tie) : 0));
             return std::abs(their_mw) > most_astray_mw &&
                    off_mw > std::max(most_astray_mw, most_astray_share * std::abs(their_mw));
           });
  }

  [[nodiscard]] double lowest_at(std::uint32_t tie) const {
    double lowest = base_case.at(tie);
    for (const auto& [key, voltages] : stages) {
      lowest = voltages.contains(tie) ? std::min(lowest, voltages.at(tie)) : lowest;
    }
    return lowest;
  }

 private:
  void add(const solver::AreaIsland& island, const solver::StateIndex& index, const peer::Assessment& assessment,
           const FlowResponse& response) {
    const auto settled = solver::IslandReport(island).settle();
    const solver::BaseSolution& base = *settled->base();
    const int buses = base.network.bus_count();
    const auto id_of = [&](int tie) { return raw(island.model.grid->ties[tie].id); };
    const std::vector<int> ties = solver::live_ties(base.network);
    std::vector<int> wanted = ties;
    std::erase_if(wanted, [&](int tie) { return !response.is_wanted(id_of(tie)); });
    for (const int tie : wanted) {
      base_case[id_of(tie)] = base.state.vm[buses + tie];
    }
    const auto add_stage = [&](const peer::OutageResult& stage, const std::vector<int>& read) {
      std::optional<FlowResponse::Boundary> boundary;
      const auto states = is_solved(stage) ? index.find(solver::OutageKey{stage.key()}) : std::nullopt;
      for (const auto& state : states.value_or(std::vector<center::OutageState>())) {
        if (state.island() != island.number || !(state.has_saved() || state.has_batch())) {
          continue;
        }
        const solver::StoredOutage stored = solver::load_outage(state, base);
        boundary = {.slack = stored.state.slack};
        for (const int tie : read) {
          if (std::ranges::count(state.saved().scope().dead_ties(), id_of(tie)) == 0 &&
              std::ranges::count(stored.change.lines, base.network.branch_count + tie) == 0) {
            boundary->voltages[id_of(tie)] = {stored.state.va[buses + tie], stored.state.vm[buses + tie]};
            if (response.is_wanted(id_of(tie))) {
              stages[stage.key()][id_of(tie)] = stored.state.vm[buses + tie];
            }
          }
        }
      }
      return boundary;
    };
    for (const peer::OutageResult& outage : assessment.outages()) {
      const auto instant = add_stage(outage, outage.has_settled() ? ties : wanted);
      if (const auto last = outage.has_settled() ? add_stage(outage.settled(), ties) : std::nullopt; instant && last) {
        response.add_changes_mw(*instant, *last, settling_mw[outage.key()]);
      }
    }
  }
};

/// At the tie that falls most. One that `from` lacks falls from `otherwise`.
double fall_pu(const ByTie& from, const ByTie& to, const ByTie& otherwise = {}) {
  double most = 0;
  for (const auto& [tie, vm_pu] : to) {
    most = std::max(most, (from.contains(tie) ? from : otherwise).at(tie) - vm_pu);
  }
  return most;
}

TieVoltages seen_in(const LastSolution& last, const FlowResponse& response) {
  TieVoltages seen;
  // After an amendment of the physics, the saved states may not fit.
  if (last.inputs) {
    std::ignore =
        flaw_in([&] { seen = {*last.inputs, last.base, last.area, *last.states, last.assessment, response}; });
  }
  return seen;
}

}  // namespace

peer::StudyDoubts on_doubtful_support(const Inputs& own, const peer::Equivalent& own_equivalent,
                                      const solver::PerCenter<peer::Equivalent>& absent,
                                      const peer::Assessment& estimate, const solver::AreaRecord& record,
                                      const LastSolution& last) {
  peer::BaseResult base;
  require(base.ParseFromString(record.results.base_result()), "a study's results have a base case");
  const double base_mva = solver::base_mva_at(base.base_decades());
  const ByTie stiffness = absent_stiffness_mvar(absent, base_mva);
  ByTie own_stiffness = own_stiffness_mvar(own_equivalent, stiffness, base_mva);
  const FlowResponse response(own_equivalent, stiffness, base_mva);
  const TieVoltages now(own, base, record.results, record.states, estimate, response);
  TieVoltages seen = seen_in(last, response);
  peer::StudyDoubts doubts;
  for (const auto& [tie, vm_pu] : now.base_case) {
    seen.base_case.try_emplace(tie, vm_pu);
    if ((seen.lowest_at(tie) - vm_pu) * stiffness.at(tie) > std::max(least_mvar, least_sag_pu * own_stiffness[tie])) {
      doubts.set_base_case(true);
    }
  }
  const bool has_sagged = fall_pu(seen.base_case, now.base_case) > least_sag_pu;
  const auto judge_support = [&](const peer::OutageResult& stage, const peer::OutageResult* like) {
    if (const ByTie& voltages = found_in(now.stages, &stage);
        fall_pu(found_in(seen.stages, like), voltages, seen.base_case) > least_fall_pu &&
        (has_sagged || fall_pu(now.base_case, voltages) > least_own_fall_pu)) {
      doubts.add_stages(stage.key());
    }
  };
  // A settled stage has a new key in every solve, so it is found by its outage.
  for (const peer::OutageResult& outage : estimate.outages()) {
    const peer::OutageResult* before = last.result_for(outage);
    judge_support(outage, before);
    if (outage.has_settled()) {
      judge_support(outage.settled(), before != nullptr ? &last_stage(*before) : nullptr);
    }
    // The owner's outage may have taken more than the tie, so an inherited one may do less.
    const bool is_inherited = before != nullptr && before->key() != outage.key();
    if (now.is_astray(outage, seen, before) && (!is_inherited || now.is_astray(outage, seen, nullptr))) {
      doubts.add_astray(outage.key());
    }
    if (before != nullptr && before->has_settled() && is_solved(before->settled()) && is_solved(last_stage(outage)) &&
        now.settles_astray(outage, seen, *before)) {
      doubts.add_astray_once_settled(outage.key());
    }
  }
  return doubts;
}

}  // namespace tieline::study
