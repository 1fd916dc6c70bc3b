#include "solver_support/audit.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "solver_support/central_curve.hpp"
#include "solver_support/oracle.hpp"
#include "solver_support/parallel.hpp"
#include "solver_support/reported.hpp"
#include "solver_support/verdicts.hpp"

namespace tieline::solver::testing {
namespace {

constexpr double base_tolerance_pu = 1e-5;
constexpr double outage_tolerance_pu = 1e-4;
constexpr double margin_tolerance = 0.05;
/// How far from the margin the last state that held may lie, and how far past the nose.
constexpr double last_state_tolerance = 0.1;
constexpr double share_tolerance = 0.005;
constexpr double same_root_pu = 0.03;
/// The product takes a fall of 0.1 with the setpoints for the lower branch. The oracle's own roots must be clear of
/// that on the other side.
constexpr double clear_fall = 0.11;
/// A bus between these voltages is on no low-voltage root, and in no resonance.
constexpr double lowest_normal_pu = 0.95;
constexpr double highest_normal_pu = 1.1;

constexpr std::array named_lists{
    &Audit::faults, &Audit::undetermined,     &Audit::missed, &Audit::roots_beyond_a_nose, &Audit::below_another_state,
    &Audit::stalls, &Audit::roots_round_turns};

double lowest_pu(const CentralState& state) {
  double lowest = std::numeric_limits<double>::infinity();
  for (std::size_t bus = 0; bus < state.vm.size(); ++bus) {
    lowest = state.energised[bus] ? std::min(lowest, state.vm[bus]) : lowest;
  }
  return lowest;
}

double distance_pu(const CentralState& ours, const CentralState& other) {
  double distance = 0;
  for (std::size_t bus = 0; bus < ours.vm.size(); ++bus) {
    if (ours.energised[bus]) {
      distance = std::max(distance,
                          std::abs(std::polar(ours.vm[bus], ours.va[bus]) - std::polar(other.vm[bus], other.va[bus])));
    }
  }
  return distance;
}

/// Near a fold, small mismatches do not show that a state is close to a solution. Infinite if there is none.
double distance_from_exact_pu(const Reported& report, const grid::Grid& grid, Physics physics) {
  CentralState ours = report.state;
  double least_pu = std::numeric_limits<double>::infinity();
  // A plant that is at its setpoint and at its limit, within the tolerances, may be taken for either.
  for (const std::vector<int>& limit : {report.state.limit, report.limit_by_output}) {
    ours.limit = limit;
    if (const std::optional<CentralState> exact = refine(grid, physics, ours)) {
      least_pu = std::min(least_pu, distance_pu(ours, *exact));
    }
  }
  return least_pu;
}

/// One base case or outage, and what the central solvers find for it.
struct Case {
  std::string name;
  const grid::Grid& grid;
  Physics physics;
  double tolerance_pu = 0;
  std::optional<CentralState> central;
  bool is_connected = false;  ///< `central` is the end of the curve.

  [[nodiscard]] bool agrees(const CentralState& ours) const {
    return central && distance_pu(ours, *central) < tolerance_pu;
  }
  /// An implausible root can confirm ours, but is no reason to expect it, unless the curve leads there. Nor is a
  /// twinless one.
  [[nodiscard]] bool is_solvable() const {
    return central &&
           (is_connected || (central->is_plausible() && quality_of(grid, physics, *central) != Quality::twinless));
  }
  [[nodiscard]] std::string solution() const {
    return fmt::format("the central {} solves it, between {:.3f} and {:.3f} pu",
                       is_connected ? "continuation" : "solver", std::ranges::min(central->vm),
                       std::ranges::max(central->vm));
  }
  [[nodiscard]] bool is_ordinary(const CentralState& state) const {
    return quality_of(grid, physics, state) == Quality::ordinary;
  }
  /// The upper branch comes first, and then an ordinary state.
  void prefer(const Curve& curve) {
    const Quality quality = curve.is_solved() ? quality_of(grid, physics, curve.state) : Quality::lower_branch;
    if (quality == Quality::ordinary || (quality != Quality::lower_branch && !(central && is_ordinary(*central)))) {
      central = curve.state;
      is_connected = true;
    }
  }
};

/// Of two legal limit states either may be reported, unless ours is the one on which a voltage has collapsed, or
/// ours is further from the end of the curve than a jump.
void judge_other_state(const CentralState& ours, const Case& each, Audit& audit) {
  const CentralState& central = *each.central;
  double below_pu = 0;
  double apart_pu = 0;
  bool is_sunk = false;
  bool is_abnormal = false;
  for (std::size_t bus = 0; bus < ours.vm.size(); ++bus) {
    const double gap_pu = ours.energised[bus] ? central.vm[bus] - ours.vm[bus] : 0;
    apart_pu = std::max(apart_pu, std::abs(gap_pu));
    if (std::abs(gap_pu) >= same_root_pu) {
      const auto [low, high] = std::minmax(ours.vm[bus], central.vm[bus]);
      below_pu = std::max(below_pu, gap_pu);
      is_sunk = is_sunk || (gap_pu > 0 && low < lowest_normal_pu);
      is_abnormal = is_abnormal || low < lowest_normal_pu || high > highest_normal_pu;
    }
  }
  const bool same_limits = ours.limit == central.limit;
  const double difference_pu = distance_pu(ours, central);
  require(!each.is_connected || (!same_limits && !is_abnormal && apart_pu <= with_every_jump.jump_pu),
          "it is {:.1e} pu from the connected state, in {} limit states, between {:.3f} and {:.3f} pu; {}",
          difference_pu, same_limits ? "the same" : "other", lowest_pu(ours), std::ranges::max(ours.vm),
          each.solution());
  require(below_pu == 0 || (!is_sunk && !same_limits),
          "it is {:.3f} pu below the central solver, between {:.3f} and {:.3f} pu; {}", below_pu, lowest_pu(ours),
          std::ranges::max(ours.vm), each.solution());
  const bool higher_root = std::reduce(ours.vm.begin(), ours.vm.end()) >
                           std::inner_product(central.vm.begin(), central.vm.end(), ours.energised.begin(), 0.0);
  require(higher_root || !same_limits, "it differs by {:.1e} pu from the central solver", difference_pu);
  audit.lower_limit_states += below_pu > 0 ? 1 : 0;
  ++audit.other_limit_states;
}

/// A plant that is at its setpoint and at its limit, within the tolerances, may be taken for either.
Quality quality_of(const Reported& report, const Case& each) {
  CentralState other = report.state;
  other.limit = report.limit_by_output;
  const Quality quality = quality_of(each.grid, each.physics, report.state, clear_fall);
  return quality == Quality::ordinary ? quality
                                      : std::max(quality, quality_of(each.grid, each.physics, other, clear_fall));
}

void judge_solved(const Reported& report, const Case& each, Audit& audit) {
  const CentralState& ours = report.state;
  const Quality quality = quality_of(report, each);
  require(quality != Quality::lower_branch, "it is on the lower branch, between {:.3f} and {:.3f} pu", lowest_pu(ours),
          std::ranges::max(ours.vm));
  if (quality != Quality::ordinary && each.central && lowest_pu(*each.central) > 0.5 && !each.agrees(ours)) {
    require(!each.is_ordinary(*each.central), "it is no ordinary state, between {:.3f} and {:.3f} pu; {}",
            lowest_pu(ours), std::ranges::max(ours.vm), each.solution());
  }
  if (each.agrees(ours)) {
    ++audit.both_solved;
    audit.largest_difference_pu = distance_pu(ours, *each.central);
    return;
  }
  const double error_pu = distance_from_exact_pu(report, each.grid, each.physics);
  // A case that is past its nose by less than the mismatches allowed has no exact solution to be near.
  require(error_pu < each.tolerance_pu || (std::isinf(error_pu) && !each.central),
          "it is {:.1e} pu from an exact solution", error_pu);
  if (each.is_solvable() ||
      (each.central && std::abs(std::ranges::max(ours.vm) - std::ranges::max(each.central->vm)) <= same_root_pu)) {
    ++audit.both_solved;
    judge_other_state(ours, each, audit);
  } else {
    ++audit.only_federation_solved;
  }
}

void judge_unsolved(peer::Reason reason, const Case& each, Audit& audit) {
  if (reason == peer::REASON_UNDETERMINED) {
    (each.is_solvable() ? audit.missed : audit.undetermined).push_back(each.name);
  } else if (reason == peer::REASON_COLLAPSE && !each.is_connected) {
    audit.roots_beyond_a_nose.resize(each.is_solvable() ? 1 : 0, each.name);
  } else if (each.is_solvable()) {
    throw std::runtime_error(fmt::format("{}, but {}", peer::Reason_Name(reason), each.solution()));
  }
  audit.neither_solved += each.is_solvable() ? 0 : 1;
}

/// The curve from the last state that held, as the centers stored it.
Curve stored_curve(const Solve& run, const Case& each, const Reported& base, Steps steps) {
  const double margin = run.outage(each.name).margin();
  const double share = run.last_share(each.name);
  const std::optional<Curve> curve = resume_outage(each.grid, each.physics, base.state, base.outputs,
                                                   voltages_of(run.report(each.name), each.grid), share, steps);
  if (!curve) {
    throw std::runtime_error(fmt::format("a collapse at {:.3f}, but its last state is near no solution", margin));
  }
  require(curve->share > share - share_tolerance, "its last state is at {:.3f}, but the curve ends at {:.3f}", share,
          curve->share);
  return *curve;
}

/// The curve can turn back and then forward again, as when a plant comes off QMIN after its neighbour has reached QMAX.
/// Ordinary steps may miss such a way on. A later nose counts only if jumps as short as theirs lead there, and the
/// stored state shows that the network carries as much.
void judge_collapse(const Solve& run, const Case& each, const Reported& base, const Curve& curve, Steps steps,
                    Audit& audit) {
  const double margin = run.outage(each.name).margin();
  require(!curve.is_complete(), "a collapse at {:.3f}, but the curve does not turn back: the units lack the headroom",
          margin);
  const bool is_later = margin > curve.share + margin_tolerance;
  const auto require_headroom = [&](const Curve& to_nose) {
    require(!to_nose.lacks_headroom || margin <= to_nose.last_with_headroom + margin_tolerance,
            "a collapse at {:.3f}, but the headroom ends at {:.3f}", margin, std::max(to_nose.last_with_headroom, 0.0));
  };
  require_headroom(curve);
  Steps wide = with_every_jump;
  wide.far_enough = margin - margin_tolerance;
  require(is_later ? follow_outage(each.grid, each.physics, base.state, base.outputs, wide).share >= wide.far_enough
                   : margin >= curve.share - margin_tolerance,
          "a collapse at {:.3f}, but the curve ends at {:.3f}", margin, curve.share);
  const Curve stored = stored_curve(run, each, base, steps);
  require_headroom(stored);
  const double share = run.last_share(each.name);
  // At share 0 the last state is the base solution, whose curve has just been judged.
  require(!stored.is_complete() || (share == 0 && !is_later),
          "a collapse at {:.3f}, but the curve from its last state does not turn back", margin);
  const double error = std::abs(margin - (is_later ? stored : curve).share);
  require(margin >= 0 && margin <= 1 && error <= margin_tolerance,
          "a collapse at {:.3f}, but the curve ends at {:.3f}, and that from its last state at {:.3f}", margin,
          curve.share, stored.share);
  require(share < 1 && std::abs(margin - share) <= last_state_tolerance,
          "a collapse at {:.3f}, but its last state is at {:.3f}", margin, share);
  audit.largest_margin_error = error;
  audit.later_noses += is_later ? 1 : 0;
  ++audit.collapses;
}

/// `ours` has no island but this one, and is absent if that is not solved.
void judge_island(const std::string& name, peer::Reason refusal, const std::optional<Reported>& ours,
                  const grid::Grid& grid, Physics physics, const Islands& island, Audit& audit) {
  Case each{name, grid, physics, base_tolerance_pu, solve_islands(grid, physics, island)};
  if (!ours || !each.agrees(ours->state) || lowest_pu(ours->state) < lowest_normal_pu) {
    // A lighter load may itself have several solutions, so this curve only offers a higher one.
    const std::optional<Curve> curve = follow_loading(grid, physics, island);
    if (curve && curve->is_solved() && each.is_ordinary(curve->state) &&
        (!each.is_solvable() || lowest_pu(curve->state) > lowest_pu(*each.central))) {
      each.central = curve->state;
    }
  }
  if (ours) {
    judge_solved(*ours, each, audit);
  } else {
    judge_unsolved(refusal, each, audit);
  }
}

std::optional<Reported> island_of(const Reported& base, int island) {
  if (!base.state.islands.solved[island]) {
    return std::nullopt;
  }
  Reported one = base;
  one.state.islands = base.state.islands.only(island);
  for (int bus = 0; bus < std::ssize(one.state.vm); ++bus) {
    if (!one.state.islands.is_solved(bus)) {
      one.state.energised[bus] = false;
      one.state.vm[bus] = one.state.limit[bus] = one.limit_by_output[bus] = 0;
    }
  }
  return one;
}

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

Audit judge_outage(const Solve& run, const std::string& id, const Reported& base, const grid::Grid& grid,
                   Physics physics, Steps steps) {
  Audit audit;
  const peer::OutageResult& result = run.outage(id);
  Case each{id, grid, physics, outage_tolerance_pu, solve_centrally(grid, physics, &base.state)};
  const auto follow = [&](Steps each_step) {
    return follow_outage(grid, physics, base.state, base.outputs, each_step);
  };
  if (result.no_solution() == peer::REASON_NONE) {
    const AreaReport report = run.report(id);
    const Reported after = check_report(report, grid, physics, &base);
    check_public_part(result, report, grid);
    require(result.islanding() == (after.state.energised != base.state.energised), "a loss is unlisted");
    // Fine steps are spared where both solvers agree, and the fewest steps that keep near the curve lead there too.
    if (!each.agrees(after.state) || !is_near(base.state, after.state, grid)) {
      Curve curve = follow(fewest_steps);
      if (!curve.is_solved() || distance_pu(after.state, curve.state) >= each.tolerance_pu) {
        curve = follow(steps);
      }
      // A curve can lead to where no plant holds a voltage, or to voltages that no grid has. An ordinary state then
      // comes first.
      if (!curve.is_solved() || each.is_ordinary(curve.state) || quality_of(after, each) != Quality::ordinary) {
        each.prefer(curve);
      }
      audit.solved_beyond_a_nose += curve.is_complete() ? 0 : 1;
    }
    judge_solved(after, each, audit);
    return audit;
  }
  require(result.no_solution() != peer::REASON_DIVERGED, "`diverged` is no verdict on an outage");
  const Curve curve = follow(steps);
  each.prefer(curve);
  judge_unsolved(result.no_solution(), each, audit);
  if (result.no_solution() == peer::REASON_COLLAPSE) {
    if (each.central && each.is_ordinary(*each.central)) {
      require(is_regulated(grid, physics, curve.state), "a collapse on a curve on which no plant holds a voltage; {}",
              each.solution());
    }
    judge_collapse(run, each, base, curve, steps, audit);
  } else if (result.no_solution() == peer::REASON_SHORTFALL) {
    // An outage that would also use up the headroom is a collapse if the curve turns back before it has.
    const bool is_vertical =
        !curve.lacks_headroom && curve.share < share_tolerance && !is_regulated(grid, physics, curve.state);
    require(curve.lacks_headroom || follow(is_vertical ? from_a_vertical_start : with_every_jump).lacks_headroom,
            "a shortfall, but the curve turns back at {:.3f} with headroom to spare", curve.share);
  }
  return audit;
}

/// The finest steps overrule ordinary ones, and are spared where those confirm the result.
Audit judge_outage(const Solve& run, const std::string& id, const Reported& base, const grid::Grid& grid,
                   Physics physics) {
  try {
    return judge_outage(run, id, base, grid, physics, {});
  } catch (const std::runtime_error&) {
    // From a plant that is at its setpoint and at its limit, two curves can lead forward. This takes the other.
    Reported start = base;
    for (std::size_t bus = 0; bus < base.limit_by_output.size(); ++bus) {
      start.state.limit[bus] = base.state.limit[bus] != 0 ? base.state.limit[bus] : base.limit_by_output[bus];
    }
    Audit audit = judge_outage(run, id, start, grid, physics, finest_steps);
    audit.by_finest_steps = 1;
    return audit;
  }
}

}  // namespace

Audit& Audit::operator+=(const Audit& more) {
  for (const auto list : named_lists) {
    (this->*list).insert((this->*list).end(), (more.*list).begin(), (more.*list).end());
  }
  for (const auto count :
       {&Audit::both_solved, &Audit::neither_solved, &Audit::only_federation_solved, &Audit::other_limit_states,
        &Audit::lower_limit_states, &Audit::solved_beyond_a_nose, &Audit::collapses, &Audit::later_noses,
        &Audit::by_finest_steps, &Audit::unstudied, &Audit::unconnected}) {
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
  for (const std::string& name : below_another_state) {
    faults.push_back(name);
  }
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

Audit survey(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
             const Conditions& conditions, const grid::Grid* with_voltages) {
  static const bool is_exact = std::getenv("TIELINE_EXACT_AUDIT") != nullptr;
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

  std::optional<Reported> base;
  if (run.base().refusal() == peer::REASON_NONE) {
    record("base case", [&](Audit&) { base = check_report(run.report(), whole, conditions.physics, nullptr); });
    if (!base) {
      return total;
    }
  }
  const Islands islands = base ? base->state.islands : base_islands(whole);
  for (int island = 0; island < std::min(base ? islands.count() : 1, islands.count()); ++island) {
    const std::string name = island == 0 ? "base case" : fmt::format("base case of island {}", island);
    record(name, [&](Audit& one) {
      if (is_exact || permitted_islands(whole, nullptr).size() > 1) {
        const std::optional<Reported> ours = base ? island_of(*base, island) : std::nullopt;
        one = judge_base_island(name, ours ? &*ours : nullptr, base ? peer::REASON_UNDETERMINED : run.base().refusal(),
                                with_voltages != nullptr ? *with_voltages : whole, conditions.physics,
                                islands.only(island));
        return;
      }
      judge_island(name, base ? peer::REASON_UNDETERMINED : run.base().refusal(),
                   base ? island_of(*base, island) : std::nullopt, with_voltages != nullptr ? *with_voltages : whole,
                   conditions.physics, islands.only(island), one);
    });
  }
  in_parallel(base ? outages.size() : 0, conditions.threads, [&](std::size_t index) {
    const grid::Outage& outage = outages[index];
    record(outage.id, [&](Audit& one) {
      const bool has_verdict = run.outage(outage.id).no_solution() != peer::REASON_UNDETERMINED;
      if (is_studied(whole, outage, base->state.islands)) {
        const grid::Grid after = without(whole, outage);
        one = is_exact || permitted_islands(after, &base->state.islands).size() > 1
                  ? judge_verdict(outage.id, read_verdict(run, outage.id, *base, after, conditions.physics), *base,
                                  after, conditions.physics)
                  : judge_outage(run, outage.id, *base, after, conditions.physics);
      } else {
        require(!has_verdict, "it lies in no solved island, yet has a verdict");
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
