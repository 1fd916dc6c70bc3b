#include "solver/continuation/hard_outage.hpp"

#include "solver/continuation/outage_curve.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/switchback.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Where the voltages run away faster, no other limit states carry the curve on at the same voltages.
constexpr double steepest_switchback_tangent = 1;

bool is_steeper(const CurveEnd& end, double tangent) {
  return end.has_turn() && end.last->top_speed() > tangent;
}

/// Limit states to try never run out, so what can be afforded decides. The owner judges that by the ties, which are
/// public, and by its own area, in which idle buses do not count.
enum class Effort : std::uint8_t {
  sparing,
  thorough,   ///< It goes from limit to limit, and tries other limit states at a turn.
  exhaustive  ///< It also pivots from drawn limit states.
};

Effort effort_for(const Parties& parties) {
  if (parties.is_large()) {
    return Effort::sparing;
  }
  return parties.own_active_buses > continuation::small_area_buses ? Effort::thorough : Effort::exhaustive;
}

/// Of the X-nodes and the driver's own buses, the voltage that moves fastest along the curve rises.
bool is_rising(const Linearisation& point) {
  std::vector<double> speeds{0};
  std::ranges::transform(point.tangent.nodes, std::back_inserter(speeds), &Pair::q);
  for (std::size_t row = 1; row + 2 < point.tangent.boundary.size(); row += 2) {
    speeds.push_back(point.tangent.boundary[row]);
  }
  const auto [lowest, highest] = std::ranges::minmax(speeds);
  return highest > -lowest;
}

/// The outage would take a group across its whole range. If that is because the group has lost its hold on its bus, the
/// curve is steep and can turn at a limit, though the network is far from any collapse.
bool has_overwhelmed_group(const Linearisation& start) {
  const Network& network = start.at.area.value().network();
  return std::ranges::any_of(network.groups, [&](const VoltageGroup& group) {
    const Plant& plant = network.buses[group.controller].plant;
    return push_per_step * std::abs(start.tangent.nodes[group.controller].q) > plant.q_max - plant.q_min;
  });
}

bool has_usual_voltages(const CheckedPoint& point) {
  const auto [lowest, highest] = voltage_range_of(point->at);
  return lowest > continuation::lowest_usual_vm_pu && highest < 1 + continuation::ordinary_deviation_pu &&
         !point.any(&Answer::implausible);
}

bool is_solution(const Candidate& root) {
  return root.is_sound() && root.reason == peer::REASON_NONE;
}

/// No equation gives the voltage of a few buses with no flow between them, if their plants are at limits. The curve is
/// vertical, and the determinant's sign is that of its rounding. This gives its end at the setpoints, or else `start`.
Task<CheckedPoint> leave_vertical_start(Coordinator& coordinator, CheckedPoint start) {
  if (start->top_speed() * continuation::doubtful_share < 1 || start.any(&Answer::holds_voltage)) {
    co_return start;
  }
  peer::NewtonStep step;
  step.set_releases(true);
  const CheckedPoint holding = co_await coordinator.step_in_lockstep(start.point, 0, step);
  if (!holding) {
    co_return start;
  }
  const Candidate held = co_await solve_briefly(coordinator, holding, 0, outage_tolerance);
  co_return held.point&& held.point.any(&Answer::holds_voltage) ? held.point : start;
}

/// Where limits work against each other, an ordinary root may lie on no curve from the base case.
class SearchOffCurve {
 public:
  SearchOffCurve(const Chain& chain, CurveEnd end, Effort effort, bool starts_upper)
      : start_(chain.start()),
        end_(std::move(end)),
        effort_(effort),
        starts_upper_(starts_upper),
        is_short_(chain.passes_headroom()),
        is_collapse_(!is_short_ && shows_turn(chain.end(), end_)) {}

  /// Gives the best root.
  Task<Candidate> run(Coordinator& coordinator) {
    coordinator.leave_curve();
    coordinator.conclude_only_on_demand();
    // A root that the curve leads to past a narrow turn comes before any other.
    const std::function<bool(const Candidate&)> is_nearest = [this](const Candidate&) { return nearest_.has_value(); };
    const std::vector<Candidate> found =
        co_await in_parallel(coordinator, searches(coordinator.parties()->x_count), is_nearest);
    Candidate best;
    for (const Candidate& each : found) {
      best = each.is_sound() && (!best.point || rank(each) > rank(best)) ? each : best;
    }
    best = nearest_.value_or(best);
    const bool may_lose_control =
        effort_ != Effort::exhaustive && !is_at_root() && rests_on_few_plants(end_.furthest());
    if (!is_solution(best) && (coordinator.has_lost_voltage_control() || may_lose_control)) {
      const Candidate regained = co_await regain_voltage_control(coordinator, start_, outage_tolerance);
      best = regained.is_sound() && (!best.point || is_solution(regained)) ? regained : best;
    }
    // Of a turn and the end of the headroom, the first decides. A narrow turn on the way does not count.
    co_return is_solution(best) || !end_.has_turn() ? best : narrowly_short_;
  }

 private:
  /// A steep turn on the upper branch, or the end of the headroom at usual voltages, hardly ever hides a root unless a
  /// series capacitor sets plants against each other. Only an exhaustive search allows for one in another area.
  std::vector<Job<Candidate>> searches(int x_count) {
    const bool is_astray = !starts_upper_ || !(is_short_ || is_collapse_) ||
                           !end_.furthest().any(&Answer::holds_voltage) || end_.last.any(&Answer::implausible);
    const bool has_capacitor = effort_ == Effort::thorough && has_series_capacitor(start_->at.area.value().network());
    const bool is_flat = is_collapse_ && end_.last->top_speed() < continuation::steep_tangent;
    const bool runs_upward = is_collapse_ && is_rising(*end_.last.point);
    const bool is_below = is_at_root() && !starts_upper_;
    const bool is_in_doubt =
        is_astray || has_capacitor || is_flat || has_overwhelmed_group(*start_.point) || effort_ == Effort::exhaustive;
    std::vector<Job<Candidate>> jobs;
    if (is_below && x_count > continuation::small_network_ties) {
      return jobs;
    }
    if (is_in_doubt && !is_at_root()) {
      jobs.emplace_back([this](Coordinator& each) { return pass_switchbacks(each); });
    }
    if (effort_ == Effort::exhaustive) {
      jobs.emplace_back([this](Coordinator& each) { return try_limit_states(each); });
      if (end_.beyond) {
        jobs.emplace_back([this](Coordinator& each) { return go_round(each); });
      }
    }
    if (is_astray || runs_upward || (is_in_doubt && !is_at_root())) {
      jobs.emplace_back([this](Coordinator& each) { return solve_from_start(each, relax); });
    }
    if ((is_astray && (effort_ != Effort::sparing || !is_below)) || (has_capacitor && !is_at_root())) {
      jobs.emplace_back([this](Coordinator& each) {
        return solve_from_start(each, [](Coordinator& own, CheckedPoint start, Tolerance tolerance) {
          return solve_as_central_solver(own, std::move(start), tolerance, rank_of);
        });
      });
    }
    if (effort_ == Effort::exhaustive) {
      jobs.emplace_back([this](Coordinator& each) { return try_flat_start(each); });
    }
    if (effort_ != Effort::sparing || !is_short_) {
      jobs.emplace_back([this](Coordinator& each) { return solve_alone_first(each, solve_from_flat); });
    }
    if (is_below && effort_ != Effort::sparing) {
      jobs.emplace_back(
          [this](Coordinator& each) { return solve_from_above(each, end_.last, start_, outage_tolerance); });
    }
    return jobs;
  }

  [[nodiscard]] bool is_at_root() const { return end_.last->at.parameter == 1 && !end_.has_turn(); }

  [[nodiscard]] double rank(const Candidate& root) const {
    // Of two roots that are both unusual, the one with the low voltage is the one that has collapsed.
    const bool has_sunk = voltage_range_of(root.point->at).min < continuation::lowest_usual_vm_pu;
    const double by_voltages = rank_of(root) - (has_sunk ? continuation::sunk_root_pu : 0);
    return root.point->sign == start_->sign ? by_voltages : std::min(by_voltages, 1.0) - continuation::twin_roots_pu;
  }

  /// No search near that end of the curve is worth its exchanges.
  [[nodiscard]] static bool has_run_away(const CurveEnd& end) {
    return !end.has_turn() && end.last.any(&Answer::implausible);
  }

  /// From one piece of the curve to the next.
  Task<Candidate> pass_switchbacks(Coordinator& coordinator) {
    const int last_exchange = coordinator.exchanges() + continuation::curve_exchanges / 2;
    CurveEnd end = end_;
    bool has_shifted = false;
    for (double share = 0; !outage_tolerance.is_met_at(end.last);) {
      // The last jump may have led back to where it began.
      if (share == 1 || has_run_away(end) || coordinator.exchanges() >= last_exchange ||
          end.furthest()->at.parameter < share - continuation::margin_resolution / 4) {
        co_return Candidate{};
      }
      const bool searches = effort_ != Effort::sparing && !is_steeper(end, steepest_switchback_tangent);
      const CheckedPoint past = co_await pass_in_lockstep(coordinator, end, searches);
      if (!past) {
        co_return Candidate{};
      }
      share = past->at.parameter;
      has_shifted = has_shifted || past.any(&Answer::has_shifted);
      coordinator.set_budget(last_exchange);
      if (effort_ == Effort::sparing) {
        Chain piece(past);
        end = co_await follow_outage_curve(coordinator, piece, false);
      } else {
        const Stretch piece = co_await follow_in_lockstep(coordinator, past, outage_tolerance);
        end = piece.end;
      }
    }
    const Candidate root = co_await with_standing(coordinator, candidate_at_root(end.last));
    if (root.is_sound() && !has_shifted) {
      (is_solution(root) ? nearest_.emplace() : narrowly_short_) = root;
    }
    co_return root;
  }

  /// The curve itself may come forward again, however far it has turned back.
  Task<Candidate> go_round(Coordinator& coordinator) const {
    coordinator.set_budget(coordinator.exchanges() + continuation::search_exchanges);
    const Stretch round = co_await follow_round_turn(coordinator, end_, outage_tolerance, 1, true);
    if (!round.has_arrived) {
      co_return Candidate{};
    }
    co_return co_await with_standing(coordinator, candidate_at_root(round.end.last));
  }

  Task<Candidate> try_limit_states(Coordinator& coordinator) const {
    // Where the voltages are far from usual the losses are high, and another root may well have headroom.
    const bool is_in_doubt = is_short_ ? !has_usual_voltages(end_.last) : !is_collapse_;
    Search search{
        .starts = {start_},
        .attempts = is_at_root() && !is_in_doubt ? continuation::textbook_attempts : continuation::switching_attempts,
        .tolerance = outage_tolerance,
        .rank = [this](const Candidate& each) { return rank(each); },
        .drawing_exchanges =
            is_short_ || is_collapse_ ? continuation::brief_drawing_exchanges : continuation::drawing_exchanges,
        .tries_flat_start = is_in_doubt};
    coordinator.set_budget(coordinator.exchanges() + (is_in_doubt ? 2 : 1) * continuation::search_exchanges);
    const auto [buses, bytes] = continuation::search_extent;
    if (is_in_doubt) {
      // With many ties it would use up the outage's work, and so lose what the curve has shown.
      coordinator.limit_search({std::numeric_limits<std::int64_t>::max(), 2 * bytes});
    } else {
      // Nearly all the roots that this finds lie beyond flat turns.
      coordinator.limit_search({is_steeper(end_, continuation::steep_tangent) ? buses / 2 : buses, bytes});
    }
    if (!is_at_root() && !has_run_away(end_)) {
      search.starts.insert(search.starts.begin(), end_.last);
    }
    co_return co_await switch_between_solves(coordinator, search);
  }

  /// It has the extent of one attempt of the search beside it.
  Task<Candidate> try_flat_start(Coordinator& coordinator) const {
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    const auto [buses, bytes] = continuation::search_extent;
    coordinator.limit_search({buses / 2 / continuation::switching_attempts, bytes / continuation::switching_attempts});
    return solve_from_flat(coordinator, start_, outage_tolerance);
  }

  /// Where a large network has hardly felt the whole curve, the owner searches alone, and has only a root checked.
  Task<Candidate> solve_from_start(Coordinator& coordinator, decltype(&relax) solve) const {
    if (effort_ == Effort::sparing && !is_felt_elsewhere(start_->at, end_.last->at) &&
        end_.furthest().own.holds_voltage()) {
      return solve_alone_first(coordinator, solve);
    }
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    return solve(coordinator, start_, outage_tolerance);
  }

  /// It takes no exchange unless the other areas' equivalents leave the owner a root.
  Task<Candidate> solve_alone_first(Coordinator& coordinator, decltype(&relax) solve) const {
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    const auto with = [](Position position, std::shared_ptr<const BoundaryCondition> others) {
      position.condition = std::move(others);
      return std::make_shared<const Linearisation>(std::move(position));
    };
    const CheckedPoint alone{with(start_->at, equivalents_at(start_->at).assumed()), start_.own};
    const Candidate found = co_await solve(coordinator, alone, outage_tolerance);
    if (!found.point) {
      co_return Candidate{};
    }
    coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
    const CurvePoint expected = with(found.point->at, start_->at.condition);
    const CheckedPoint root = co_await confirm(coordinator, expected, expected->sign, 1, Role::waypoint);
    if (!root || !outage_tolerance.is_met_at(root)) {
      co_return co_await solve(coordinator, start_, outage_tolerance);
    }
    co_return co_await with_standing(coordinator, candidate_at_root(root));
  }

  CheckedPoint start_;
  CurveEnd end_;
  Effort effort_;
  bool starts_upper_;
  bool is_short_;     ///< The chain has passed the end of the headroom.
  bool is_collapse_;  ///< Unless a root is found.
  std::optional<Candidate> nearest_;
  Candidate narrowly_short_;
};

/// Nearly every verdict needs the start's branch, and that test needs nothing of the curve.
Task<CurveEnd> follow_and_test_start(Coordinator& coordinator, ClosingCheck& check, Chain& chain, Effort effort) {
  const Job<CurveEnd> follow = [&](Coordinator& each) {
    return follow_outage_curve(each, chain, effort != Effort::sparing);
  };
  const Job<CurveEnd> test = [&](Coordinator& each) -> Task<CurveEnd> {
    co_await check.starts_on_upper_branch(each);
    co_return CurveEnd{};
  };
  std::vector jobs{follow, test};
  const std::vector<CurveEnd> ends = co_await in_parallel(coordinator, std::move(jobs));
  co_return ends.front();
}

}  // namespace

Task<Verdict> solve_outage(Channel& channel, const IslandProblem& problem, OutageKey key) {
  Coordinator coordinator(channel, problem.parties, key, problem.handover.budget);
  coordinator.heed(problem.handover.cancellation, CancellationLevel::ends_hard_outages,
                   CancellationLevel::ends_searches);
  coordinator.set_budget(continuation::curve_exchanges);
  const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::LAST_SOLUTION));
  if (!start) {
    co_return Verdict();
  }
  // No link leads along a vertical curve, so what lies beyond it is only a search.
  const CheckedPoint released = co_await leave_vertical_start(coordinator, start);
  Chain beyond_leap(released);
  const Effort effort = effort_for(*problem.parties);
  ClosingCheck check(start);
  Chain& chain = released.point == start.point ? check.chain() : beyond_leap;
  const CurveEnd end = co_await follow_and_test_start(coordinator, check, chain, effort);
  const Candidate own = co_await check.root_of_chain(coordinator);
  // Only part of the outage is asked for once another island has collapsed. Its margin is the first turn in any.
  if (start->at.area.value().problem().scope.has_share() && shows_turn(chain.end(), end)) {
    co_return co_await check.decide(coordinator, end, {});
  }
  Candidate other;
  if (!own.is_root() && outage_tolerance.is_met_at(end.last)) {
    other = co_await with_standing(coordinator, candidate_at_root(end.last));
  }
  if (!is_solution(own) && !is_solution(other)) {
    const bool starts_upper = co_await check.starts_on_upper_branch(coordinator);
    SearchOffCurve search(chain, end, effort, starts_upper);
    const Candidate found = co_await search.run(coordinator);
    other = found.point ? found : other;
  }
  const bool is_lost = !end.has_turn() && !own.is_root() && released.point == start.point;
  if (is_lost && is_solution(other) && effort == Effort::exhaustive) {
    co_await check.link_to(coordinator, other);
  }
  co_return co_await check.decide(coordinator, end, std::move(other));
}

}  // namespace tieline::solver
