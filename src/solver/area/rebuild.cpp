#include "solver/area/rebuild.hpp"

#include <cmath>
#include <limits>
#include <numbers>
#include <stdexcept>

#include "solver/area/flow_sketch.hpp"
#include "solver/area/pieces.hpp"
#include "solver/area/saved_state.hpp"
#include "solver/lanes/batches.hpp"

namespace tieline::solver {
namespace {

/// A state this far from the base solution is saved whole, without trying whether less would do.
constexpr double far_distance = 0.1;
constexpr double same_state_distance = 1e-5;
constexpr double same_flow_pu = 1e-5;
/// How near a read should come to the flows that the lanes checked, which had residuals of their own.
constexpr double close_pu = tie_tolerance_pu / 2;
constexpr double exact_pu = 1e-8;
constexpr int rebuilding_stages = 16;

/// A step that brings the X-nodes, the slack and the outage a part of the way from `from` to `to`.
peer::Move move_between(const State& from, const State& to, const Network& network, double part) {
  peer::Move move;
  for (const int tie : live_ties(network)) {
    const Node node = network.bus_count() + tie;
    move.add_voltages(std::lerp(from.va[node], to.va[node], part));
    move.add_voltages(std::lerp(from.vm[node], to.vm[node], part));
  }
  move.set_slack(std::lerp(from.slack, to.slack, part));
  move.set_ramp(part);
  move.set_length(1);
  move.set_solve_interior(true);
  return move;
}

bool is_same(const Interior& one, const Interior& other) {
  const Network& network = *one.problem().network;
  return one.distance_from(other.state()) < same_state_distance &&
         std::ranges::all_of(
             std::span(network.lines).subspan(network.branch_count),
             [&](const Line& line) {
               return std::abs(line_flows(line, one.voltages()).second - line_flows(line, other.voltages()).second) <
                      same_flow_pu;
             });
}

std::pair<Change, State> load(const center::OutageState& saved, const BaseSolution& base) {
  return saved.has_batch() ? unpack(saved.batch(), base) : load_outage(saved.saved(), base.state);
}

std::shared_ptr<Problem> pose(const Settled& area, const Change& change, const center::OutageState& saved) {
  std::shared_ptr<Problem> problem = area.pose(change, saved.has_batch() ? nullptr : &saved.saved().scope());
  if (const Network& network = area.base()->network; saved.has_batch() && live_ties(network).empty()) {
    problem->anchor = reference_bus(network);
  }
  return problem;
}

Interior standing_at(const Settled& area, const center::OutageState& saved, State state) {
  const std::shared_ptr<Problem> problem = pose(area, load(saved, *area.base()).first, saved);
  problem->start = std::move(state);
  fit_modes(*problem->network, problem->start.modes);
  Interior interior(problem);
  interior.evaluate();
  return interior;
}

std::optional<Interior> recover(const Settled& area, const center::OutageState& saved, int stages,
                                double tolerance_pu) {
  const BaseSolution& base = *area.base();
  const auto [change, target] = load(saved, base);
  const std::shared_ptr<Problem> problem = pose(area, change, saved);
  const Network& network = *problem->network;
  problem->start.modes = target.modes;
  fit_modes(network, problem->start.modes);
  if (stages > 1) {
    problem->relief = area.relief_for(network, problem->start);
  }
  problem->tolerance_pu = tolerance_pu;
  // With the slack given, an anchor is left with the sum of the residuals that the solve allowed, as an X-node is.
  problem->anchor_allowance_pu = tie_tolerance_pu;

  // A trial must take the steps that a read will take, or it may end at another root. A read factors afresh, which
  // gives the base factors only if the base solution still holds: the residuals are part of the Jacobian.
  const bool keeps_factors = change.lines.empty() && change.units.empty() && change.dark.empty() &&
                             (saved.has_batch() || leaves_alone(problem->scope, area.equivalent())) &&
                             problem->start.modes == base.state.modes;
  Interior interior(problem, keeps_factors ? area.base_tangent() : Tangent{});
  for (int stage = 1; stage <= stages; ++stage) {
    if (!interior.solve_at(move_between(problem->start, target, network, 1.0 * stage / stages))) {
      return std::nullopt;
    }
  }
  return interior;
}

/// For an owner whose outage has made it resonate.
std::optional<Interior> recover_by_sketch(const Settled& area, const center::OutageState& saved) {
  const BaseSolution& base = *area.base();
  const State target = load(saved, base).second;
  // The outage's own equations could throw a first step anywhere, so it is taken on the base case's.
  Interior intact(area.pose({}, nullptr));
  intact.follow(move_between(base.state, target, base.network, 1));
  State start = intact.state();
  start.modes = target.modes;
  Interior interior = standing_at(area, saved, std::move(start));
  return solve_with_sketch(interior, saved.batch(), base) ? std::optional(std::move(interior)) : std::nullopt;
}

std::optional<Interior> find_again(const Settled& area, const center::OutageState& saved, double rotation_rad,
                                   const Replay& replay) {
  const BaseSolution& base = *area.base();
  if (saved.saved().vm_size() == base.network.node_count() || saved.batch().vm_size() > 0) {
    return standing_at(area, saved, load(saved, base).second);
  }
  // An area with no tie is turned afterwards, as a whole.
  std::optional<double> reference_angle_rad;
  if (base.reference && !live_ties(base.network).empty()) {
    reference_angle_rad = area.model_grid().buses[*base.reference].va_deg * std::numbers::pi / 180 - rotation_rad;
  }
  const auto gap_after_matching = [&](Interior& interior) {
    return saved.has_batch() ? match_sketch(interior, saved.batch(), base, reference_angle_rad) : 0.0;
  };

  const auto replayed_within = [&](double most_gap_pu) -> std::optional<Interior> {
    std::optional<State> state = saved.has_batch() ? replay(saved.batch()) : std::nullopt;
    std::optional<Interior> again = state ? std::optional(standing_at(area, saved, std::move(*state))) : std::nullopt;
    const std::optional<double> gap_pu = again ? gap_after_matching(*again) : std::nullopt;
    return gap_pu && *gap_pu < most_gap_pu ? std::move(again) : std::nullopt;
  };

  constexpr double any_pu = std::numeric_limits<double>::infinity();
  if (std::optional<Interior> again = saved.batch().replays() ? replayed_within(any_pu) : std::nullopt) {
    return again;
  }
  std::optional<Interior> first = recover(area, saved, 1, exact_pu);
  const std::optional<double> gap_pu = first ? gap_after_matching(*first) : std::nullopt;
  if (gap_pu && *gap_pu < close_pu && first->residual_pu() < close_pu) {
    return first;
  }
  if (std::optional<Interior> again = replayed_within(gap_pu ? close_pu : any_pu)) {
    return again;
  }
  if (std::optional<Interior> steered =
          saved.has_batch() && !live_ties(base.network).empty() ? recover_by_sketch(area, saved) : std::nullopt;
      steered && gap_after_matching(*steered)) {
    return steered;
  }
  if (gap_pu) {
    return first;
  }
  // Just past the fold of a resonance there is no exact root, but there are states within the tolerance.
  for (const auto& [stages, tolerance_pu] : {std::pair(rebuilding_stages, exact_pu),
                                             {1, interior_tolerance_pu},
                                             {rebuilding_stages, interior_tolerance_pu}}) {
    if (std::optional<Interior> interior = recover(area, saved, stages, tolerance_pu);
        interior && gap_after_matching(*interior)) {
      return interior;
    }
  }
  return std::nullopt;
}

}  // namespace

center::SavedState save_for_reading(const Settled& area, const Interior& solution, const Change& change) {
  const State& base = area.base()->state;
  // Held at its X-nodes, an area may have other roots, or be near resonance. So the short form is tried out first.
  center::OutageState trial;
  *trial.mutable_saved() = save_outage(solution, change, base, false);
  const std::optional<Interior> again =
      solution.distance_from(base) < far_distance ? recover(area, trial, 1, exact_pu) : std::nullopt;
  return again && is_same(solution, *again) ? std::move(*trial.mutable_saved())
                                            : save_outage(solution, change, base, true);
}

Interior rebuild(const Settled& area, const center::OutageState& saved, double rotation_rad, const Replay& replay) {
  std::optional<Interior> interior = find_again(area, saved, rotation_rad, replay);
  if (!interior) {
    throw std::runtime_error("the state after this outage could not be rebuilt from what was saved");
  }
  return std::move(*interior);
}

}  // namespace tieline::solver
