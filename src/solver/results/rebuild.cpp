#include "solver/results/rebuild.hpp"

#include <cmath>
#include <numbers>
#include <stdexcept>

#include "base/rules.hpp"
#include "solver/area/flow_sketch.hpp"
#include "solver/area/least_squares.hpp"
#include "solver/area/pieces.hpp"
#include "solver/results/constants.hpp"

namespace tieline::solver {
namespace {

class Reading {
 public:
  /// `reference_angle_rad` is where the base case's reference bus stood, if that is known.
  Reading(const Settled& area, const StoredOutage& stored, std::optional<double> reference_angle_rad)
      : area_(area),
        base_(*area.base()),
        stored_(stored),
        problem_(std::move(*area.pose(stored.change, stored.scope ? &*stored.scope : nullptr))) {
    if (!stored.scope && live_ties(base_.network).empty()) {
      problem_.anchor = reference_bus(base_.network);
    }
    if (!problem_.anchor && base_.reference) {
      reference_angle_rad_ = reference_angle_rad;
    }
    if (stored.share < 1) {
      area.relieve(problem_);
    }
    problem_.tolerance_pu = reading::exact_pu;
  }

  [[nodiscard]] std::optional<Interior> solve(Trial trial = Trial::whole) const {
    if (stored_.is_whole) {
      return standing_at(stored_.state);
    }
    if (problem_.anchor) {
      Interior interior = standing_at(base_.state);
      return settle(interior) ? std::optional(std::move(interior)) : std::nullopt;
    }
    if (!rule::always_sketches_flows(base_.network.rules) && stored_.flow_sketch.empty()) {
      if (std::optional<Interior> interior = as_first_read()) {
        return interior;
      }
    }
    const Interior start = factored(standing_at(base_.state));
    Interior interior = standing_at(first_step(start), start.tangent());
    if (interior.converge()) {
      if (std::optional<Interior> closer = refined(interior)) {
        interior = std::move(*closer);
      }
      const double gap = widest_gap(interior);
      if (gap < 1) {
        return interior;
      }
      if (Interior settled = interior; trial == Trial::whole && settle(settled)) {
        return is_unfounded(settled.distance_from(interior.state()), gap) ? interior : settled;
      }
    }
    if (trial == Trial::newton_only) {
      return std::nullopt;
    }
    // Newton's method has met a resonance, where the outage's own Jacobian may throw even a first step anywhere.
    Interior intact(area_.pose({}, nullptr));
    intact.evaluate();
    interior = standing_at(first_step(factored(std::move(intact))));
    return settle(interior) ? std::optional(std::move(interior)) : std::nullopt;
  }

 private:
  /// The sketch has the rounding of the solve that made it. Beside a nose, the least residuals that make up for that
  /// are at the weak bus, and move it far. The ties hardly see that bus, so they say nothing against the exact root.
  static bool is_unfounded(double move_pu, double gap) {
    return gap < reading::slight_gap && move_pu > gap * reading::move_by_gap_pu && move_pu < reading::twin_distance;
  }

  /// As a multiple of what is negligible.
  [[nodiscard]] double widest_gap(const Interior& interior) const {
    double widest = 0;
    for (const Gap& gap : gaps_of(interior)) {
      widest = std::max(widest, std::abs(gap.size) / gap.negligible);
    }
    return widest;
  }

  static Interior factored(Interior interior) {
    interior.refactor();
    return interior;
  }

  /// Version 0.3.0 stored no sketch that tells twin roots apart. It tried whether these very steps lead back.
  [[nodiscard]] std::optional<Interior> as_first_read() const {
    constexpr double chord_stride = 0.1;
    constexpr double least_gain = 0.2;
    constexpr int most_steps = 80;
    const auto problem = std::make_shared<Problem>(problem_);
    problem->start = base_.state;
    problem->start.modes = stored_.state.modes;
    fit_modes(*problem->network, problem->start.modes);
    Interior start(problem, {}, packed_);
    start.evaluate();
    start.refactor();
    Interior interior = standing_at(first_step(start), start.tangent());
    bool is_due = interior.distance_from(base_.state) > chord_stride;
    for (int steps = 0; steps < most_steps && interior.is_sane() && !interior.is_balanced(); ++steps) {
      if (is_due) {
        interior.refactor();
      }
      const double before_pu = interior.residual_pu();
      Interior whole_step = interior;
      const std::vector<Pair> step = interior.response(interior.residuals());
      whole_step.take(step, -1);
      const double stride = whole_step.distance_from(interior.state());
      interior.take(step, -std::min(1.0, longest_stride / stride));
      interior.evaluate();
      is_due = stride > chord_stride || (!is_due && interior.residual_pu() > least_gain * before_pu);
    }
    return interior.is_balanced() ? std::optional(std::move(interior)) : std::nullopt;
  }

  /// With the stored modes, slack and share.
  [[nodiscard]] Interior standing_at(State state, Tangent earlier = {}) const {
    const auto problem = std::make_shared<Problem>(problem_);
    problem->start = std::move(state);
    problem->start.slack = stored_.state.slack;
    problem->start.modes = stored_.state.modes;
    fit_modes(*problem->network, problem->start.modes);
    Interior interior(problem, std::move(earlier), packed_);
    interior.set_ramp(stored_.share);
    interior.evaluate();
    return interior;
  }

  /// Newton's step from the base voltages, in which the buses follow the X-nodes to the stored ones.
  [[nodiscard]] State first_step(const Interior& from) const {
    const int bus_count = base_.network.bus_count();
    State state = stored_.state;
    std::vector<Pair> step(from.residuals().size());
    std::ranges::transform(from.residuals(), step.begin(), [](Pair each) { return Pair{-each.p, -each.q}; });
    for (const Unit& unit : from.network().units) {
      step[unit.bus].p += unit.running ? unit.move(state.slack) - unit.move(from.state().slack) : 0;
    }
    from.tangent().factors->forward(step);
    for (Node node = bus_count; node < std::ssize(step); ++node) {
      step[node] = {state.va[node] - base_.state.va[node], state.vm[node] - base_.state.vm[node]};
    }
    from.tangent().factors->backward(step);
    for (Node bus = 0; bus < bus_count; ++bus) {
      if (problem_.network->energised[bus] != 0) {
        state.va[bus] += step[bus].p;
        state.vm[bus] += step[bus].q;
      }
    }
    return state;
  }

  [[nodiscard]] std::vector<Gap> gaps_of(const Interior& interior) const {
    const Network& network = interior.network();
    std::vector<Gap> gaps;
    gaps.reserve(stored_.flow_sketch.size() + 1);
    const FlowSketch present = sketch_of(flow_changes_of(network, interior.state(), base_));
    for (std::size_t sum = 0; sum < stored_.flow_sketch.size(); ++sum) {
      gaps.push_back({sketch_weights(sum, network, base_), stored_.flow_sketch[sum] - present.at(sum),
                      reading::negligible_flow_pu});
    }
    if (reference_angle_rad_) {
      const Node bus = *base_.reference;
      Gap& gap = gaps.emplace_back(std::vector<Pair>(network.node_count()),
                                   *reference_angle_rad_ - interior.state().va[bus], reading::negligible_turn_rad);
      gap.weights[bus].p = 1;
    }
    return gaps;
  }

  /// Newton's step for an area that is the whole island. Any imbalance is shared as the slack is, which is how the area
  /// was solved. Left to the anchor alone, it would give the equations roots of their own.
  double step_sharing_imbalance(Interior& interior) const {
    interior.refactor();
    std::vector<Pair> side(interior.residuals().size());
    std::ranges::transform(slack_slopes(interior.network(), interior.state().slack), side.begin(),
                           [](double slope) { return Pair{slope, 0}; });
    const std::vector<Pair> by_slack = interior.response(std::move(side));
    const std::vector<Pair> step = interior.response(interior.residuals());
    const double turn_by_slack = by_slack[*problem_.anchor].p;
    const double slack_step = turn_by_slack == 0 ? 0 : -step[*problem_.anchor].p / turn_by_slack;
    const State before = interior.state();
    interior.take(step, -1);
    interior.take(by_slack, -slack_step);
    interior.evaluate();
    return interior.distance_from(before);
  }

  /// Solves the equations and the gaps together. False unless both end roughly as those of a result.
  [[nodiscard]] bool settle(Interior& interior) const {
    // As much as if every tie flow were out by the whole tolerance, and all the same way.
    const double allowed_pu = tie_tolerance_pu * (10 + 2 * base_.network.tie_count());
    const auto is_allowed = [allowed_pu](const Gap& gap) { return std::abs(gap.size) < allowed_pu; };
    double last = reading::same_distance;
    for (int step = 0; step < reading::most_steps && interior.is_sane(); ++step) {
      const double distance =
          problem_.anchor ? step_sharing_imbalance(interior) : step_toward(interior, gaps_of(interior));
      // Rounding beside a stiff line can keep the steps from shrinking further.
      const bool has_stalled = distance >= std::exchange(last, distance) && distance < reading::same_distance / 10;
      if ((distance < reading::settled_distance || has_stalled) && interior.residual_pu() < tie_tolerance_pu) {
        return std::ranges::all_of(gaps_of(interior), is_allowed);
      }
    }
    return false;
  }

  const Settled& area_;
  const BaseSolution& base_;
  const StoredOutage& stored_;
  Problem problem_;
  std::shared_ptr<const PackedNetwork> packed_ =
      std::make_shared<const PackedNetwork>(*problem_.layout, *problem_.network);
  std::optional<double> reference_angle_rad_;
};

/// With the X-nodes and the slack held, a residual at the source must leave through the ties. Along a feeder that turns
/// the reference bus, and so all other areas. Through a resistance it can also drive a far larger reactive flow.
bool has_moved_against_others(const Interior& before, const Interior& after) {
  const auto is_same = [](double one, double other) { return std::abs(one - other) < 2 * reading::negligible_flow_pu; };
  if (!std::ranges::equal(before.tie_flows(), after.tie_flows(), is_same)) {
    return true;
  }
  const std::optional<Node> bus = reference_bus(before.network());
  return bus && before.problem().scope.gives_reference() && !before.ties().empty() &&
         std::abs(after.state().va[*bus] - before.state().va[*bus]) > reading::same_distance;
}

}  // namespace

std::optional<Interior> refined(const Interior& balanced) {
  constexpr int most_steps = 2;
  std::optional<Interior> best;
  for (int step = 0; step < most_steps; ++step) {
    const Interior& present = best ? *best : balanced;
    if (const double tenfold_pu = 10 * present.residual_pu();
        present.packed().impedance.narrowed(tenfold_pu) == tenfold_pu) {
      break;
    }
    Interior closer = present;
    closer.refactor();
    closer.take(closer.response(closer.residuals()), -1);
    closer.evaluate();
    if (!closer.is_balanced() || has_moved_against_others(balanced, closer)) {
      break;
    }
    best = std::move(closer);
  }
  return best;
}

Interior rebuild(const Settled& area, const center::OutageState& saved, double rotation_rad) {
  const BaseSolution& base = *area.base();
  // On the general path the reference may have moved, and the residuals are too small to turn it.
  std::optional<double> reference_angle_rad;
  if (saved.has_batch() && base.reference) {
    reference_angle_rad = area.model_grid().buses[*base.reference].va_deg * std::numbers::pi / 180 - rotation_rad;
  }
  const StoredOutage stored = load_outage(saved, base);
  std::optional<Interior> interior = Reading(area, stored, reference_angle_rad).solve();
  if (!interior) {
    throw std::runtime_error("the state after this outage could not be rebuilt from what was saved");
  }
  return std::move(*interior);
}

bool leads_back(const Settled& area, const StoredOutage& stored, const State& solution, Trial trial) {
  const BaseSolution& base = *area.base();
  const auto reference_angle_rad =
      !stored.scope && base.reference ? std::optional(solution.va[*base.reference]) : std::nullopt;
  const std::optional<Interior> again = Reading(area, stored, reference_angle_rad).solve(trial);
  // A distance does not see the whole area turn, which would turn the reference bus.
  const auto is_turned = [&](const Interior& read) {
    const std::optional<Node> bus =
        read.problem().scope.gives_reference() ? reference_bus(read.network()) : std::nullopt;
    return bus && !read.problem().anchor &&
           !(std::abs(read.state().va[*bus] - solution.va[*bus]) < reading::same_turn_rad);
  };
  return again && again->distance_from(solution) < reading::same_distance && !is_turned(*again) &&
         std::ranges::equal(
             flow_changes_of(again->network(), again->state(), base), flow_changes_of(again->network(), solution, base),
             [](double a, double b) { return std::abs(a - b) < reading::same_flow_pu; });
}

center::SavedState save_for_reading(const Settled& area, const Interior& solution, const Change& change) {
  const BaseSolution& base = *area.base();
  center::OutageState saved;
  *saved.mutable_saved() = save_outage(solution, change, base, false);
  const auto has_switched = [&](Node bus) { return solution.state().modes[bus] != base.state.modes[bus]; };
  const bool has_one_root = !base.resonates && change.lines.empty() && change.moves.empty() &&
                            std::ranges::none_of(base.network.groups, has_switched, &VoltageGroup::controller) &&
                            !solution.problem().anchor && solution.distance_from(base.state) < reading::near_distance;
  // The last state before a nose may be only near the curve, or past the last headroom, where a read cannot follow.
  const bool is_exact =
      solution.residual_pu() < interior_tolerance_pu && solution.slack_range().excess(solution.state().slack) == 0;
  return (has_one_root && is_exact) || leads_back(area, load_outage(saved, base), solution.state(),
                                                  is_modest(base.network) ? Trial::whole : Trial::newton_only)
             ? std::move(*saved.mutable_saved())
             : save_outage(solution, change, base, true);
}

}  // namespace tieline::solver
