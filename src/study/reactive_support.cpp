#include "study/reactive_support.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/islands/island_report.hpp"
#include "solver/results/saved_state.hpp"
#include "solver/switched_solver.hpp"
#include "study/inherited_outages.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

/// Ordinary changes from one cycle to the next lower a tie by more in one outage of a hundred.
constexpr double least_fall_pu = 0.003;
/// An outage that lowers no tie by this much asks nothing of the absent center that the base case does not.
constexpr double least_own_fall_pu = 0.0003;
/// What an outage does to a tie's voltage may differ by this much from what it did in the latest solution.
constexpr double most_astray_pu = 0.01;
/// A base case does not hang on less unproved support than this, nor if its ties would sag less without it.
constexpr double least_mvar = 5;
constexpr double least_sag_pu = 0.02;
/// In Mvar for each pu. It counts even at a tie with no plant behind it, since loads that hang on it may give way.
constexpr double least_stiffness = 1000;

using ByTie = std::map<std::uint32_t, double>;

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

/// At some of this center's ties, in the states of a solution or a study.
struct TieVoltages {
  ByTie base_case;
  std::map<std::uint64_t, ByTie> stages;  ///< Those that are solved, by key.

  TieVoltages() = default;
  TieVoltages(const Inputs& inputs, const peer::BaseResult& base, const center::AreaResults& results,
              const std::string& states, const peer::Assessment& assessment, const ByTie& wanted) {
    const solver::AreaAtSnapshot area = solver::at_snapshot(*inputs.solver, inputs.readings);
    const solver::Division division(area.solver, area.grid, solver::Division::Terms::of(base));
    const solver::StateIndex index({std::shared_ptr<void>(), &states}, assessment.outages());
    for (const solver::AreaIsland& island : division.islands_in(base, results.islands()).all) {
      const auto is_wanted = [&](const grid::HalfTie& tie) { return wanted.contains(raw(tie.id)); };
      if (island.saved != nullptr && std::ranges::any_of(island.model.grid->ties, is_wanted)) {
        add(island, index, assessment, wanted);
      }
    }
  }

  /// The most by which that stage's effect on a tie differs from its effect in the `other` states.
  [[nodiscard]] double astray_pu(std::uint64_t key, const TieVoltages& other) const {
    double most = 0;
    if (const auto theirs = other.stages.find(key); theirs != other.stages.end()) {
      for (const auto& [tie, vm_pu] : stages.at(key)) {
        if (const auto there = theirs->second.find(tie); there != theirs->second.end()) {
          most = std::max(most, std::abs((vm_pu - base_case.at(tie)) - (there->second - other.base_case.at(tie))));
        }
      }
    }
    return most;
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
           const ByTie& wanted) {
    const auto settled = solver::IslandReport(island).settle();
    const solver::BaseSolution& base = *settled->base();
    const int buses = base.network.bus_count();
    const auto id_of = [&](int tie) { return raw(island.model.grid->ties[tie].id); };
    std::vector<int> ties = solver::live_ties(base.network);
    std::erase_if(ties, [&](int tie) { return !wanted.contains(id_of(tie)); });
    for (const int tie : ties) {
      base_case[id_of(tie)] = base.state.vm[buses + tie];
    }
    const auto add_stage = [&](const peer::OutageResult& stage) {
      if (stage.no_solution() != peer::REASON_NONE) {
        return;
      }
      for (const auto& state :
           index.find(solver::OutageKey{stage.key()}).value_or(std::vector<center::OutageState>())) {
        if (state.island() != island.number || !(state.has_saved() || state.has_batch())) {
          continue;
        }
        const solver::StoredOutage stored = solver::load_outage(state, base);
        for (const int tie : ties) {
          if (std::ranges::count(state.saved().scope().dead_ties(), id_of(tie)) == 0 &&
              std::ranges::count(stored.change.lines, base.network.branch_count + tie) == 0) {
            stages[stage.key()][id_of(tie)] = stored.state.vm[buses + tie];
          }
        }
      }
    };
    for (const peer::OutageResult& outage : assessment.outages()) {
      add_stage(outage);
      if (outage.has_settled()) {
        add_stage(outage.settled());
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

TieVoltages seen_in(const LastSolution& last, const ByTie& wanted) {
  TieVoltages seen;
  // After an amendment of the physics, the saved states may not fit.
  if (last.inputs) {
    std::ignore = flaw_in([&] { seen = {*last.inputs, last.base, last.area, *last.states, last.assessment, wanted}; });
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
  const TieVoltages now(own, base, record.results, record.states, estimate, stiffness);
  TieVoltages seen = seen_in(last, stiffness);
  peer::StudyDoubts doubts;
  for (const auto& [key, voltages] : now.stages) {
    if (now.astray_pu(key, seen) > most_astray_pu) {
      doubts.add_astray(key);
    }
  }
  // The owner's outage may have taken more than the tie, so it only bounds the inherited one.
  for (const peer::OutageResult& outage : estimate.outages()) {
    if (const auto owners = seen.stages.find(inherited_key(outage.key(), CenterId{outage.center()}));
        owners != seen.stages.end()) {
      seen.stages.emplace(outage.key(), owners->second);
    }
  }
  for (const auto& [tie, vm_pu] : now.base_case) {
    seen.base_case.try_emplace(tie, vm_pu);
    if ((seen.lowest_at(tie) - vm_pu) * stiffness.at(tie) > std::max(least_mvar, least_sag_pu * own_stiffness[tie])) {
      doubts.set_base_case(true);
    }
  }
  const bool has_sagged = fall_pu(seen.base_case, now.base_case) > least_sag_pu;
  for (const auto& [key, voltages] : now.stages) {
    if (fall_pu(seen.stages[key], voltages, seen.base_case) > least_fall_pu &&
        (has_sagged || fall_pu(now.base_case, voltages) > least_own_fall_pu)) {
      doubts.add_stages(key);
    }
  }
  return doubts;
}

}  // namespace tieline::study
