#include "solver_support/verdicts.hpp"
#include <ranges>
#include "solver_support/open_ties.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "solver_support/island_outage.hpp"
#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

using Way = IslandOutage::Way;

constexpr double base_tolerance_pu = 1e-5;
constexpr double margin_tolerance = 0.05;
/// If the headroom ends within this share of the turn, either reason is right.
constexpr double either_reason_share = 0.01;
/// How far the last state that held may lie from the margin, and from the curve.
constexpr double last_share_tolerance = 0.1;
constexpr double last_state_tolerance_pu = 0.02;
/// The last 0.005 of the way to a nose moves a voltage about this far.
constexpr double beside_nose_pu = 0.05;
constexpr double same_root_pu = 0.03;
/// A bus above this is on no low-voltage root.
constexpr double lowest_normal_pu = 0.95;
/// An ordinary root below this is no reason to give up another.
constexpr double lowest_preferred_pu = 0.5;
constexpr double finest_step_pu = 0.0005;

/// A plant that is at its setpoint and at its limit, within the tolerances, may be taken for either.
std::vector<CentralState> readings_of(const Reported& report) {
  std::vector readings(report.state.limit == report.limit_by_output ? 1 : 2, report.state);
  readings.back().limit = report.limit_by_output;
  return readings;
}

Root best_reading(const Island& island, const Reported& report) {
  std::optional<Root> best;
  for (CentralState& state : readings_of(report)) {
    if (!best || !best->is_ordinary()) {
      Root root(island, std::move(state));
      best = !best || std::pair(root.side, root.is_usual()) > std::pair(best->side, best->is_usual()) ? root : best;
    }
  }
  return best.value();
}

/// Near a fold, small mismatches do not show that a state is close to a solution. Infinite if there is none.
double distance_from_exact_pu(const Island& island, const Reported& report) {
  double least_pu = std::numeric_limits<double>::infinity();
  for (CentralState& state : readings_of(report)) {
    state.islands = island.network.islands.only(island.slack.island);
    for (int bus = 0; bus < std::ssize(state.vm); ++bus) {
      state.energised[bus] = state.islands.is_solved(bus);
      state.limit[bus] = state.energised[bus] ? state.limit[bus] : 0;
    }
    if (const std::optional<CentralState> exact = refine(island.grid, island.physics, state)) {
      least_pu = std::min(least_pu, island.distance_pu(state, *exact));
    }
  }
  return least_pu;
}

/// A case that is past its nose by less than the mismatches allowed has no exact solution to be near.
void require_exact(const Island& island, const Reported& report, double tolerance_pu,
                   const std::function<bool()>& has_root) {
  const double error_pu = distance_from_exact_pu(island, report);
  require(error_pu < tolerance_pu || (std::isinf(error_pu) && !has_root()), "it is {:.1e} pu from an exact solution",
          error_pu);
}

void require_no_better(const Root& ours, const Root& other) {
  require((ours.is_regulated && ours.is_plausible) || !other.is_ordinary() || !other.has_headroom ||
              other.lowest_pu <= lowest_preferred_pu,
          "it is no ordinary state, {}; the oracle has one {}", ours.description(), other.description());
}

/// Whether a bus below normal is far higher in the other root, or that has the same limit states and is higher overall.
bool is_below(const Island& island, const Root& ours, const Root& other) {
  const CentralState& state = ours.state;
  bool has_sunk = false;
  bool has_same_limits = true;
  double sum_pu = 0;
  for (const int bus : island.buses) {
    const double gap_pu = other.state.vm[bus] - state.vm[bus];
    has_sunk = has_sunk || (gap_pu >= same_root_pu && state.vm[bus] < lowest_normal_pu);
    has_same_limits = has_same_limits && state.limit[bus] == other.state.limit[bus];
    sum_pu += gap_pu;
  }
  return has_sunk || (has_same_limits && sum_pu > 0 && island.distance_pu(state, other.state) > outage_tolerance_pu);
}

std::string course_of(const IslandOutage& each) {
  const std::string headroom =
      each.headroom_end ? fmt::format(", and the headroom ends at {:.3f}", *each.headroom_end) : "";
  const auto [lowest_pu, highest_pu] = each.island.voltage_range(each.state);
  return fmt::format(
      "the curve {} at {:.3f}, between {:.3f} and {:.3f} pu, with turns at [{:.3f}] of up to {:.4f} pu{}",
      each.is_complete() ? "ends" : (each.end == Tracer::End::turned ? "turns" : "stalls"), each.share, lowest_pu,
      highest_pu, fmt::join(each.turns, " "), each.turn_width_pu, headroom);
}

std::string_view name_of(Way way) {
  constexpr std::array names{"the curve", "the curve with short jumps", "Newton's method", "the curve round its turns"};
  return names.at(static_cast<std::size_t>(way));
}

/// One verdict against one set of curves.
class Judge {
 public:
  Judge(const std::string& name, const Verdict& verdict, const Reported& base, const grid::Grid& after, Physics physics,
        const Islands& islands, double step_pu)
      : name_(name),
        verdict_(verdict),
        network_(after, physics, islands),
        start_(after, network_, base.state, base.outputs) {
    for (const Slack& slack : network_.slacks) {
      if (!slack.sharers.empty()) {
        islands_.emplace_back(Island(after, physics, network_, slack), base.state, start_, step_pu, verdict.last_share);
      }
    }
  }

  Audit judge() && {
    if (std::ranges::any_of(islands_, &IslandOutage::has_stalled)) {
      audit_.stalls.push_back(name_ + ": " + course_of(*std::ranges::find_if(islands_, &IslandOutage::has_stalled)));
    }
    if (verdict_.no_solution == peer::REASON_NONE) {
      judge_solved();
    } else {
      judge_unsolved();
    }
    return std::move(audit_);
  }

 private:
  void judge_solved() {
    bool is_found = network_.is_balanced();
    for (IslandOutage& each : islands_) {
      const double distance_pu = each.island.distance_pu(verdict_.solved->state, each.state);
      const bool is_at_end = each.is_complete() && distance_pu < outage_tolerance_pu;
      audit_.largest_difference_pu = std::max(audit_.largest_difference_pu, is_at_end ? distance_pu : 0);
      verdict_.connected ? judge_connected(each, distance_pu) : judge_unconnected(each, is_at_end);
      audit_.doubtful += is_at_end && each.last_root().side == Side::doubtful ? 1 : 0;
      is_found = is_found && (is_at_end || each.solution() != nullptr);
    }
    if (!verdict_.connected) {
      require(!network_.is_balanced() || !std::ranges::all_of(islands_, leads_unbroken_to_ordinary),
              "it is not connected, but the curve leads unbroken to that state");
      ++audit_.unconnected;
    }
    ++(is_found ? audit_.both_solved : audit_.only_federation_solved);
  }

  static bool leads_unbroken_to_ordinary(IslandOutage& each) {
    return each.is_complete() && each.turns.empty() && !each.headroom_end && each.last_root().side == Side::upper &&
           (each.is_unchanged() || each.last_root().is_usual()) && !each.has_event_at_end();
  }

  void require_exact_root(IslandOutage& each) const {
    require_exact(each.island, *verdict_.solved, outage_tolerance_pu, [&] { return each.solution() != nullptr; });
  }

  void judge_connected(IslandOutage& each, double distance_pu) const {
    if (each.is_complete()) {
      require(distance_pu < outage_tolerance_pu, "it is connected, but {:.1e} pu from the curve's end: {}", distance_pu,
              course_of(each));
      require(!each.is_on_lower_branch(), "it is connected, but {}", each.last_root().description());
    } else {
      require(each.has_stalled() || each.has_event_at_end(), "it is connected, but {}", course_of(each));
      require_exact_root(each);
      if (!each.has_stalled() && distance_pu < beside_nose_pu) {
        return;
      }
      const Root ours = best_reading(each.island, *verdict_.solved);
      require(ours.side != Side::lower, "it is connected, but {}; {}", ours.description(), course_of(each));
    }
    if (!each.is_complete() || !each.last_root().is_usual()) {
      const Root ours = best_reading(each.island, *verdict_.solved);
      for (const auto& [root, way] : each.roots()) {
        if (way != Way::wide_turns) {
          require_no_better(ours, root);
        }
      }
    }
  }

  void judge_unconnected(IslandOutage& each, bool is_at_end) {
    const Root ours = best_reading(each.island, *verdict_.solved);
    if (!is_at_end) {
      require(!leads_unbroken_to_ordinary(each), "it is not connected, and {}, but {}", ours.description(),
              course_of(each));
      require_exact_root(each);
      audit_.doubtful += ours.side == Side::doubtful ? 1 : 0;
    }
    const bool is_bystander = is_at_end && islands_.size() > 1 && each.is_unchanged();
    require(ours.side != Side::lower && (ours.is_usual() || is_bystander),
            "it is not connected, and no ordinary state: {}; {}", ours.description(), course_of(each));
    for (const auto& [root, way] : each.roots()) {
      if (root.is_ordinary() && root.has_headroom && way != Way::wide_turns && is_below(each.island, ours, root)) {
        audit_.below_another_state.push_back(fmt::format("{}: it is {}, and below the state that {} finds, {}", name_,
                                                         ours.description(), name_of(way), root.description()));
        break;
      }
    }
  }

  /// The least direct way by which an island is solved, if all are.
  const IslandOutage::Found* solution() {
    const IslandOutage::Found* hardest = nullptr;
    for (IslandOutage& each : islands_) {
      const IslandOutage::Found* found = each.solution();
      if (found == nullptr || !network_.is_balanced()) {
        return nullptr;
      }
      hardest = hardest == nullptr || found->way > hardest->way || (found->way == hardest->way && !each.is_unchanged())
                    ? found
                    : hardest;
    }
    return hardest;
  }

  bool has_event_at_end() {
    return std::ranges::any_of(islands_, [](IslandOutage& each) { return each.has_event_at_end(); });
  }

  /// A verdict need not pass over a narrow turn, and what lies beyond one is an answer only if it is ordinary.
  static bool ends_unusually_past_a_turn(IslandOutage& each) {
    const auto is_answer = [](const IslandOutage::Found& found) {
      return found.root.is_ordinary() && found.root.has_headroom;
    };
    return !each.turns.empty() && !each.is_unchanged() && std::ranges::none_of(each.roots(), is_answer);
  }

  void judge_unsolved() {
    const peer::Reason reason = verdict_.no_solution;
    const IslandOutage::Found* found = solution();
    audit_.neither_solved += found == nullptr ? 1 : 0;
    if (reason == peer::REASON_UNDETERMINED) {
      (found != nullptr && found->way != Way::wide_turns && !has_event_at_end() ? audit_.missed : audit_.undetermined)
          .push_back(name_);
      return;
    }
    require(reason == peer::REASON_COLLAPSE || reason == peer::REASON_SHORTFALL, "{} is no verdict on an outage",
            peer::Reason_Name(reason));
    if (found != nullptr && !has_event_at_end() &&
        (reason != peer::REASON_COLLAPSE || std::ranges::none_of(islands_, ends_unusually_past_a_turn))) {
      // A curve on which no plant holds a voltage says little about the network.
      const auto is_adrift = [](const IslandOutage& each) {
        return !each.is_complete() && !each.island.is_regulated(each.state);
      };
      const bool is_remote =
          found->way == Way::wide_turns ||
          (found->way == Way::newton && reason == peer::REASON_COLLAPSE && std::ranges::none_of(islands_, is_adrift));
      require(is_remote, "{}, but {} solves it, {}", peer::Reason_Name(reason), name_of(found->way),
              found->root.description());
      (found->way == Way::newton ? audit_.roots_beyond_a_nose : audit_.roots_round_turns).push_back(name_);
    }
    reason == peer::REASON_COLLAPSE ? judge_collapse() : judge_shortfall();
  }

  void judge_collapse() {
    const double margin = verdict_.margin;
    require(margin >= 0 && margin <= 1 && verdict_.last_share < 1 &&
                std::abs(margin - verdict_.last_share) <= last_share_tolerance,
            "a collapse at {:.3f}, but its last state is at {:.3f}", margin, verdict_.last_share);
    require(network_.is_balanced(), "a collapse, but no unit takes up the imbalance");
    double first_turn = 1;
    for (const IslandOutage& each : islands_) {
      first_turn = std::min(first_turn, each.turns.empty() ? each.share : each.turns.front());
    }
    double error = std::numeric_limits<double>::infinity();
    for (IslandOutage& each : islands_) {
      require(each.end != Tracer::End::turned ||
                  (margin <= each.share + margin_tolerance && verdict_.last_share <= each.share + share_tolerance),
              "a collapse at {:.3f} with its last state at {:.3f}, but {}", margin, verdict_.last_share,
              course_of(each));
      require(margin <= each.headroom_end.value_or(1) + margin_tolerance &&
                  first_turn <= each.headroom_end.value_or(1) + either_reason_share,
              "a collapse at {:.3f}, but {}", margin, course_of(each));
      for (const double turn : each.turns) {
        error = std::min(error, std::abs(margin - turn));
      }
      if (each.has_stalled() && margin >= each.share - margin_tolerance) {
        error = 0;
      } else if (error > margin_tolerance && each.has_event_at_end()) {
        error = std::min(error, 1 - margin);
      }
    }
    const IslandOutage& first = *std::ranges::min_element(islands_, {}, &IslandOutage::share);
    require(error <= margin_tolerance, "a collapse at {:.3f}, but {}", margin, course_of(first));
    require(std::ranges::any_of(islands_, [&](const IslandOutage& each) { return holds_last_state(each); }),
            "a collapse at {:.3f}, but its last state is not on the curve: {}", margin, course_of(first));
    audit_.largest_margin_error = error;
    ++audit_.collapses;
  }

  /// The stored state is that of an island that gives way.
  [[nodiscard]] bool holds_last_state(const IslandOutage& each) const {
    const auto is_at = [&](const CentralState& state) {
      return each.island.move_pu(verdict_.last_state, state) <= last_state_tolerance_pu;
    };
    // A curve that begins with a leap has two states at a share of 0, and the base case's is the first.
    return each.has_stalled() || ((islands_.size() == 1 || !each.is_unchanged()) &&
                                  (is_at(each.at_waypoint) || (verdict_.last_share == 0 && is_at(start_.state))));
  }

  void judge_shortfall() {
    const auto lacks_headroom = [](IslandOutage& each) {
      // If the curve turns at once, it never shows that units which cannot move have nothing to spare.
      const bool has_none = each.island.slack.headroom(1) == 0 && each.island.slack.headroom(-1) == 0;
      const double taken_pu = each.state.slack[each.island.slack.island];
      const double headroom_pu = each.island.slack.headroom(taken_pu);
      const double left_pu = headroom_pu - std::abs(taken_pu);
      constexpr double rounding_pu = 1e-4;
      const bool turns_at_its_end =
          !each.is_complete() &&
          (left_pu < std::min(share_tolerance * headroom_pu, rounding_pu) || each.runs_out_within(either_reason_share));
      return each.headroom_end || turns_at_its_end || each.has_stalled() ||
             (each.is_complete() ? each.has_event_at_end() : has_none) || each.has_root_past_headroom();
    };
    require(!network_.is_balanced() || std::ranges::any_of(islands_, lacks_headroom),
            "a shortfall, but there is headroom to spare: {}",
            islands_.empty() ? "" : course_of(*std::ranges::min_element(islands_, {}, &IslandOutage::share)));
  }

  const std::string& name_;
  const Verdict& verdict_;
  WholeNetwork network_;
  OutageStart start_;
  std::vector<IslandOutage> islands_;
  Audit audit_;
};

}  // namespace

Verdict read_verdict(const Solve& run, const std::string& id, const Reported& base, const grid::Grid& after,
                     Physics physics) {
  const peer::OutageResult& result = run.outage(id);
  Verdict verdict{.no_solution = result.no_solution()};
  if (result.no_solution() == peer::REASON_NONE) {
    const AreaReport report = run.report(id);
    verdict.solved = check_report(report, after, physics, &base);
    check_public_part(result, report, after);
    const bool loses_a_bus =
        std::ranges::any_of(std::views::iota(std::size_t{0}, after.buses.size()), [&](std::size_t bus) {
          return verdict.solved->state.energised[bus] != base.state.energised[bus] &&
                 after.buses[bus].number < first_open_end;
        });
    require(result.islanding() == loses_a_bus, "a loss is unlisted");
    require(result.has_connected(), "it does not say whether it is connected");
    verdict.connected = result.connected();
  } else if (result.no_solution() == peer::REASON_COLLAPSE) {
    verdict.margin = result.margin();
    verdict.last_share = run.last_share(id);
    for (const Phasor voltage : voltages_of(run.report(id), after)) {
      verdict.last_state.vm.push_back(std::abs(voltage));
      verdict.last_state.va.push_back(std::arg(voltage));
    }
  }
  return verdict;
}

Audit judge_verdict(const std::string& name, const Verdict& verdict, const Reported& base, const grid::Grid& after,
                    Physics physics) {
  // A plant at its limit whose voltage is off its setpoint by a rounding error, as beside a stiff line, stays there.
  Reported start = base;
  for (std::size_t bus = 0; bus < base.limit_by_output.size(); ++bus) {
    start.state.limit[bus] = base.state.limit[bus] != 0 ? base.state.limit[bus] : base.limit_by_output[bus];
  }
  const std::vector<Islands> choices =
      verdict.solved ? std::vector{verdict.solved->state.islands} : permitted_islands(after, &base.state.islands);
  const auto judge = [&](const Reported& from, double step_pu) {
    return first_without_fault(choices, [&](const Islands& islands) {
      Audit audit = Judge(name, verdict, from, after, physics, islands, step_pu).judge();
      audit.by_finest_steps = step_pu == finest_step_pu ? 1 : 0;
      return audit;
    });
  };
  try {
    return judge(start, usual_step_pu);
  } catch (const std::runtime_error&) {
    // A step can hide a smooth turn that is shorter. And from a plant that is at its setpoint and at its limit, two
    // curves can lead forward: this takes the other.
    Audit audit = judge(base, finest_step_pu);
    if (!audit.stalls.empty()) {
      throw;
    }
    return audit;
  }
}

Audit judge_base_island(const std::string& name, const Reported* ours, peer::Reason refusal, const grid::Grid& grid,
                        Physics physics, const Islands& islands) {
  const WholeNetwork network(grid, physics, islands);
  const Island island(grid, physics, network, network.slacks.front());
  const std::optional<Root> own = ours != nullptr ? std::optional(best_reading(island, *ours)) : std::nullopt;
  std::vector<Root> roots = network.is_balanced() ? find_roots(island) : std::vector<Root>();
  const auto agrees = [&](const Root& root) { return island.distance_pu(own->state, root.state) < base_tolerance_pu; };
  // In a larger network that curve stops at thousands of limits, so it is followed only if Newton's method disagrees.
  constexpr std::size_t most_buses = 20'000;
  const bool may_have_sunk = own && own->lowest_pu < lowest_normal_pu && grid.buses.size() <= most_buses;
  if (network.is_balanced() && (!own || may_have_sunk || std::ranges::none_of(roots, agrees))) {
    if (std::optional<Root> root = root_by_loading(island); root && root->is_ordinary()) {
      roots.push_back(std::move(*root));
    }
  }
  std::erase_if(roots, [](const Root& root) { return root.side != Side::upper || !root.has_headroom; });
  Audit audit;
  if (!own) {
    const auto found = std::ranges::find_if(roots, &Root::is_plausible);
    if (refusal == peer::REASON_UNDETERMINED) {
      (found != roots.end() ? audit.missed : audit.undetermined).push_back(name);
    } else if (found != roots.end()) {
      throw std::runtime_error(
          fmt::format("{}, but the oracle solves it, {}", peer::Reason_Name(refusal), found->description()));
    }
    audit.neither_solved = found == roots.end() ? 1 : 0;
    return audit;
  }
  require(own->side != Side::lower, "it is {}", own->description());
  if (std::ranges::none_of(roots, agrees)) {
    require_exact(island, *ours, base_tolerance_pu, [&] { return !roots.empty(); });
  }
  for (const Root& root : roots) {
    require_no_better(*own, root);
    require(!root.is_plausible || !is_below(island, *own, root), "it is {}, and below the oracle's state, {}",
            own->description(), root.description());
  }
  audit.doubtful = own->side == Side::doubtful ? 1 : 0;
  ++(roots.empty() ? audit.only_federation_solved : audit.both_solved);
  return audit;
}

}  // namespace tieline::solver::testing
