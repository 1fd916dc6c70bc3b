#include "solver_support/audit.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <mutex>

#include "solver_support/parallel.hpp"
#include "solver_support/reported.hpp"
#include "solver_support/verdicts.hpp"

namespace tieline::solver::testing {
namespace {

constexpr std::array named_lists{&Audit::faults,
                                 &Audit::undetermined,
                                 &Audit::missed,
                                 &Audit::roots_beyond_a_nose,
                                 &Audit::below_another_state,
                                 &Audit::stalls,
                                 &Audit::roots_round_turns,
                                 &Audit::refused_models};

/// An outage is studied unless a live element of it is in an unsolved island.
bool is_studied(const grid::Grid& whole, const grid::Outage& outage, const Islands& islands) {
  bool touches_unsolved = false;
  const auto touch = [&](int bus, bool in_service) {
    touches_unsolved =
        touches_unsolved || (in_service && !islands.is_solved(bus) && islands.of_bus[bus] != Islands::dark);
  };
  for (const int branch : outage.branches) {
    const auto& [element, from, to, circuit] = whole.branches[branch];
    const bool is_live = circuit.in_service && islands.of_bus[from] == islands.of_bus[to];
    touch(from, is_live);
    touch(to, is_live);
  }
  for (const int unit : outage.generators) {
    touch(whole.generators[unit].bus, whole.generators[unit].in_service);
  }
  const std::vector<bool> running = running_terminals(whole, islands);
  for (const int line : outage.dc_lines) {
    for (std::size_t end = 0; end < running.size(); ++end) {
      if (whole.dc_terminals[end].element == whole.dc_terminals[line].element) {
        touch(whole.dc_terminals[end].bus, running[end]);
      }
    }
  }
  return !touches_unsolved;
}

}  // namespace

Audit& Audit::operator+=(const Audit& more) {
  for (const auto list : named_lists) {
    (this->*list).insert((this->*list).end(), (more.*list).begin(), (more.*list).end());
  }
  for (const auto count :
       {&Audit::cases, &Audit::both_solved, &Audit::neither_solved, &Audit::only_federation_solved, &Audit::unconnected,
        &Audit::doubtful, &Audit::collapses, &Audit::by_finest_steps, &Audit::unstudied}) {
    this->*count += more.*count;
  }
  largest_difference_pu = std::max(largest_difference_pu, more.largest_difference_pu);
  largest_margin_error = std::max(largest_margin_error, more.largest_margin_error);
  return *this;
}

void Audit::demand_solutions(std::span<const std::string> may_collapse) {
  for (const std::string& name : missed) {
    faults.push_back(name + ": undetermined, but a central solver solves it");
  }
  faults.insert(faults.end(), stalls.begin(), stalls.end());
  faults.insert(faults.end(), below_another_state.begin(), below_another_state.end());
  for (const std::string& name : roots_beyond_a_nose) {
    if (std::ranges::count(may_collapse, name) == 0) {
      faults.push_back(name + ": its curve ends, but the central solver finds a root, and it is not listed");
    }
  }
}

void Audit::label(const std::string& label) {
  for (const auto list : named_lists) {
    for (std::string& name : this->*list) {
      name.insert(0, label);
    }
  }
}

grid::Grid with_solved_impedances(grid::Grid grid, const AreaReport& report) {
  const double floor_pu = report.least_impedance_pu * central_base_mva / grid.base_mva;
  if (floor_pu < 2e-7) {
    return grid;
  }
  std::map<int, double> load_mva;
  std::map<int, double> generation_mw;
  for (const grid::Bus& bus : grid.buses) {
    load_mva[bus.area] += bus.type == grid::BusType::isolated ? 0 : std::abs(bus.pd_mw) + std::abs(bus.qd_mvar);
  }
  for (const grid::Generator& unit : grid.generators) {
    generation_mw[grid.buses[unit.bus].area] += unit.in_service ? std::abs(unit.pg_mw) : 0;
  }
  for (const auto& [area, load] : load_mva) {
    require(floor_pu * std::max(load, generation_mw[area]) < 2e-6, "a floor of {:.0e} pu is too high for area {}",
            floor_pu, area);
  }
  for (grid::Branch& branch : grid.branches) {
    if (std::hypot(branch.circuit.r_pu, branch.circuit.x_pu) < report.least_impedance_pu) {
      branch.circuit.r_pu = 0;
      branch.circuit.x_pu = report.least_impedance_pu;
    }
  }
  return grid;
}

Audit survey(const Solve& run, const grid::Grid& given, std::span<const grid::Outage> outages,
             const Conditions& conditions, const grid::Grid* with_voltages) {
  Audit total;
  std::mutex mutex;
  const auto record = [&](const std::string& name, const std::function<void(Audit&)>& judge) {
    Audit one;
    try {
      judge(one);
    } catch (const std::runtime_error& fault) {
      one.faults.push_back(name + ": " + fault.what());
    }
    const std::scoped_lock lock(mutex);
    total += one;
  };

  total.cases = 1;
  grid::Grid whole = given;
  grid::Grid stored = with_voltages != nullptr ? *with_voltages : given;
  std::optional<Reported> base;
  if (run.base().refusal() == peer::REASON_NONE) {
    record("base case", [&](Audit&) {
      const AreaReport report = run.report();
      whole = with_solved_impedances(given, report);
      stored = with_solved_impedances(std::move(stored), report);
      base = check_report(report, whole, conditions.physics, nullptr);
    });
    if (!base) {
      return total;
    }
  }
  if (!base) {
    record("base case", [&](Audit& one) {
      one = first_without_fault(permitted_islands(whole, nullptr), [&](const Islands& islands) {
        return islands.count() == 0 ? Audit()
                                    : judge_base_island("base case", nullptr, run.base().refusal(), stored,
                                                        conditions.physics, islands.only(0));
      });
    });
    return total;
  }
  const Islands& islands = base->state.islands;
  total.cases = islands.count() + static_cast<int>(outages.size());
  for (int island = 0; island < islands.count(); ++island) {
    const std::string name = island == 0 ? "base case" : fmt::format("base case of island {}", island);
    record(name, [&](Audit& one) {
      one = judge_base_island(name, islands.solved[island] ? &*base : nullptr, peer::REASON_UNDETERMINED, stored,
                              conditions.physics, islands.only(island));
    });
  }
  in_parallel(outages.size(), conditions.threads, [&](std::size_t index) {
    const grid::Outage& outage = outages[index];
    record(outage.id, [&](Audit& one) {
      if (is_studied(whole, outage, islands)) {
        const grid::Grid after = without(whole, outage);
        const Verdict verdict = read_verdict(run, outage.id, *base, after, conditions.physics);
        one = judge_verdict(outage.id, verdict, *base, after, conditions.physics);
      } else {
        require(run.outage(outage.id).no_solution() == peer::REASON_UNDETERMINED,
                "it lies in an unsolved island, yet has a verdict");
        ++one.unstudied;
      }
    });
  });
  return total;
}

Audit audit(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
            const Conditions& conditions) {
  Audit found = survey(run, whole, outages, conditions);
  found.demand_solutions();
  return found;
}

}  // namespace tieline::solver::testing
