#include "solver/continuation/area_path.hpp"

#include <cmath>
#include <cstring>
#include <numeric>
#include <ranges>

#include "base/digest.hpp"
#include "base/malformed.hpp"
#include "solver/area/blend.hpp"
#include "solver/area/line_angles.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/linear_step.hpp"
#include "solver/continuation/lockstep.hpp"
#include "solver/continuation/short_move.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/controls/slack_ends.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// The boundary moves along a straight line, whatever the area does.
class GivenBoundary final : public BoundaryCondition {
 public:
  GivenBoundary(std::vector<double> from, std::span<const double> to)
      : from_(std::move(from)), to_(to.begin(), to.end()), x_nodes_(from_.size() / 2 - 1) {
    require(from_.size() == to_.size(), "a move covers the area's live halves");
    std::iota(x_nodes_.begin(), x_nodes_.end(), 0);
  }

  [[nodiscard]] std::span<const int> own_x_nodes() const override { return x_nodes_; }

  [[nodiscard]] BoundaryStep solve(const Position& position, const ReducedArea* /*own*/) const override {
    BoundaryStep step{at(position.parameter), to_};
    std::ranges::transform(step.corrector, position.boundary, step.corrector.begin(), std::minus{});
    std::ranges::transform(to_, from_, step.tangent.begin(), std::minus{});
    return step;
  }

  void settle(Position& position) const override { position.boundary = at(position.parameter); }

 private:
  [[nodiscard]] std::vector<double> at(double parameter) const {
    std::vector<double> boundary(to_.size());
    std::ranges::transform(from_, to_, boundary.begin(),
                           [=](double from, double to) { return std::lerp(from, to, parameter); });
    return boundary;
  }

  std::vector<double> from_;
  std::vector<double> to_;
  std::vector<int> x_nodes_;
};

std::span<const double> boundary_of(const peer::Move& move) {
  return {move.boundary().data(), move.boundary().data() + move.boundary_size()};
}

/// A step must end on its limit as closely as `switch_at_limits` tells steps apart. A nose only shortens the next move.
constexpr int allowed_part_bits = 24;
constexpr int nose_bits = 16;

/// A part of a move that crosses, and must still reach its limit or nose.
double rounded_up(double part, int bits) {
  return std::ldexp(std::ceil(std::ldexp(part, bits)), -bits);
}

void set_slack_range(Interior& area, const peer::Move& move) {
  area.set_slack_range(move.has_slack_range() ? SlackRange{move.slack_range().least(), move.slack_range().most()}
                                              : SlackRange{});
  area.evaluate();
}

bool is_outage(const Interior& area) {
  return area.problem().stated_modes.empty();
}

/// In a step along the curve, or a prediction: only the rows of the factors that it reaches need be renewed. The review
/// of a turn, which predicts no step at all, wants them all fresh.
bool keeps_rows(const Interior& area, const peer::CurveStep& step) {
  return is_outage(area) && !has_cheap_factors(area.network()) &&
         (step.has_switching_rank() ? step.length() != 0 : step.slight_pu() > 0);
}

/// Most areas of a large island hardly move in a step, and then their factors serve the next one as well. That can
/// cost exchanges, so it is for areas whose factors are dear.
void renew_factors(Interior& area, const peer::Move& move) {
  const Tangent& tangent = area.tangent();
  const bool may_keep = !has_cheap_factors(area.network()) && tangent.factors && !move.newton().droops();
  const bool keeps = move.has_curve() && keeps_rows(area, move.curve());
  if (may_keep && (!move.has_curve() || move.wants_updates() || keeps) &&
      area.is_within(continuation::driver_refactor_distance, *tangent.state)) {
    return;
  }
  if (may_keep && ((move.has_newton() && is_outage(area)) || keeps)) {
    // Rows that have moved by a small part of the step are no further off than Newton's method is anyway.
    const double oldest = keeps ? 0 : area.distance_from(*tangent.state) / 8;
    area.refactor_moved(std::max(continuation::driver_refactor_distance, oldest), {}, !move.newton().undivided());
    return;
  }
  area.refactor(!move.newton().undivided());
}

void take_modes(Interior& area, const peer::CurveStep& step, std::vector<Mode> modes) {
  keeps_rows(area, step) ? area.switch_and_refactor(std::move(modes)) : area.set_modes(std::move(modes));
  area.evaluate();
}

/// Says in `answer` if the step is too long to trust.
void take_newton_step(Interior& area, std::span<const double> boundary, double length, Answer& answer) {
  const double stride = area.follow(boundary, length);
  area.place(boundary);
  area.evaluate();
  answer.set_is_near(length == 1 && stride < near_stride);
  answer.set_failed(!(stride < 2 * longest_stride) || !area.is_sane());
  answer.set_allowed_length(stride > longest_stride ? static_cast<float>(longest_stride / stride) : 0);
}

void flatten(Interior& area, const peer::NewtonStep& flat) {
  // A compensated feeder has its nose above the voltage of its source.
  const std::vector<Pair> rises = flat.raises() ? rises_by_capacitors(area) : std::vector<Pair>();
  std::vector<Pair> step(area.network().bus_count());
  for (Node bus = 0; bus < std::ssize(step); ++bus) {
    if (area.network().energised[bus] != 0) {
      const double vm =
          flat.raises() ? continuation::highest_plausible_vm_pu * (1 + std::clamp(rises[bus].q, 0.0, 1.0)) : 1;
      step[bus] = {flat.flattens() ? -area.state().va[bus] : 0, vm - area.state().vm[bus]};
    }
  }
  area.take(step, 1);
}

void switch_plants(Interior& area, const peer::NewtonStep& step) {
  std::vector<Mode> modes = step.resets_plants() ? area.problem().stated_modes : area.state().modes;
  require(modes.size() == area.state().modes.size(), "only a base case has stated limit states");
  for (Node bus = 0; step.releases() && bus < std::ssize(modes); ++bus) {
    const Plant& plant = area.network().buses[bus].plant;
    modes[bus] = modes[bus] != Mode::scheduled && plant.q_min < plant.q_max ? Mode::holding : modes[bus];
  }
  std::vector<Breach> breaches = area.breaches();
  std::ranges::stable_sort(breaches, std::greater{}, &Breach::size);
  breaches.resize(static_cast<std::size_t>(std::ceil(step.switching_share() * static_cast<double>(breaches.size()))));
  for (const Breach& breach : breaches) {
    modes[breach.bus] = breach.wanted;
  }
  const bool keeps_factors = is_outage(area) && !has_cheap_factors(area.network()) && !step.releases();
  keeps_factors ? area.switch_and_refactor(std::move(modes)) : area.set_modes(std::move(modes));
}

/// Keyed with the buses' voltages, so that a peer cannot try all limit states until one fits.
std::uint32_t limits_id_of(const State& state) {
  const auto bytes_of = [](const auto& values) {
    std::string bytes(values.size() * sizeof(values[0]), 0);
    std::memcpy(bytes.data(), values.data(), bytes.size());
    return bytes;
  };
  std::uint32_t id = 0;
  std::memcpy(&id, Digest::keyed(bytes_of(state.va), bytes_of(state.modes)).value.data(), sizeof(id));
  return id;
}

void switch_by_rank(Interior& area, const peer::CurveStep& step, std::vector<Breach> breaches, Answer& answer) {
  answer.set_would_switch(!breaches.empty());
  std::ranges::stable_sort(breaches, std::greater{}, &Breach::size);
  std::vector<Mode> modes = area.state().modes;
  if (const std::size_t rank = step.switching_rank(); rank > 0 && rank <= breaches.size()) {
    modes[breaches[rank - 1].bus] = step.to_other_limit() ? breaches[rank - 1].other_limit : breaches[rank - 1].wanted;
  }
  take_modes(area, step, std::move(modes));
  answer.set_limits_id(limits_id_of(area.state()));
}

int trend_of(const Linearisation& point) {
  const Interior& area = point.at.area.value();
  const auto rise_at = [&](Node bus) { return area.state().vm[bus] - area.problem().start.vm[bus]; };
  const auto buses = std::views::iota(0, area.network().bus_count());
  if (buses.empty() || rise_at(std::ranges::min(buses, {}, rise_at)) > -continuation::giving_way_distance) {
    return 0;
  }
  const double speed = point.tangent.nodes[std::ranges::min(buses, {}, rise_at)].q;
  return speed > 0 ? 1 : (point.top_speed() > continuation::steep_tangent ? -2 : -1);
}

/// A large island's X-nodes are rounded, and many ties together would keep their bus from ever being in balance.
std::vector<Pair> step_for_rounding(const Linearisation& from, const peer::Move& move) {
  std::vector<double> rest = from.boundary_step(move.curve().length());
  for (int row = 0; row < std::ssize(rest); ++row) {
    rest[row] = row + 2 < std::ssize(rest) ? move.boundary().at(row) - from.at.boundary[row] - rest[row] : 0;
  }
  const Interior& area = from.at.area.value();
  return ReducedArea(area, area.state().slack, {}).expand(rest, false);
}

/// The plants that break a rule at its end switch there, however far they have passed their limits.
void step_past_limits(Interior& area, const Linearisation& from, const peer::Move& move, Answer& answer) {
  const peer::CurveStep& step = move.curve();
  if (step.length() * from.top_speed() > 2 * step.reach()) {
    answer.set_failed(true);
    answer.set_allowed_part(rounded_up(step.reach() / from.top_speed(), allowed_part_bits));
    return;
  }
  area.take(from.node_step(step.length(), 1), 1);
  if (from.length_of(step.length()) < continuation::same_place) {
    area.take(step_for_rounding(from, move), 1);
  }
  area.place(boundary_of(move));
  area.evaluate();
  answer.set_failed(!area.is_sane());
  if (!answer.failed()) {
    std::vector<Mode> modes = area.state().modes;
    for (const Breach& breach : area.breaches()) {
      modes[breach.bus] = breach.wanted;
    }
    take_modes(area, step, std::move(modes));
  }
}

void step_along_curve(Interior& area, const peer::Move& move, Answer& answer) {
  const peer::CurveStep& step = move.curve();
  if (!area.tangent().factors && keeps_rows(area, step)) {
    area.refactor();
  }
  std::vector<double> from = area.boundary();
  require(step.corrector_size() == std::ssize(from) && step.tangent_size() == std::ssize(from),
          "a step covers the area's live halves");
  std::ranges::transform(from, step.corrector(), from.begin(), std::plus{});
  std::vector<double> to(from.size());
  std::ranges::transform(from, step.tangent(), to.begin(), std::plus{});
  const auto line = std::make_shared<const GivenBoundary>(std::move(from), to);
  const auto point = std::make_shared<const Linearisation>(Position{area, area.boundary(), 0, line});
  if (step.has_switching_rank()) {
    answer.set_trend(step.length() != 0 || !is_outage(area) ? 0 : trend_of(*point));
    switch_by_rank(area, step, breaches_after({point, step.length()}), answer);
    return;
  }
  if (std::isinf(step.slight_pu())) {
    step_past_limits(area, *point, move, answer);
    return;
  }
  const double longest = longest_lockstep_step(std::ranges::max(area.state().vm));
  if (!(point->length_of(0) < longest)) {
    answer.set_failed(true);
    return;
  }
  std::vector<Mode> modes = area.state().modes;
  double allowed = switch_at_limits({point, step.length()}, modes, step.slight_pu());
  const double reach = longest > continuation::lockstep_step ? longest : step.reach();
  if (step.length() * point->top_speed() > 2 * reach) {
    allowed = std::min(allowed, reach / point->top_speed());
  }
  allowed = rounded_up(allowed, allowed_part_bits);
  if (allowed < step.length()) {
    answer.set_failed(true);
    answer.set_allowed_part(allowed);
    return;
  }
  area.take(point->node_step(step.length(), 1), 1);
  if (point->length_of(step.length()) < continuation::same_place) {
    area.take(step_for_rounding(*point, move), 1);
  }
  area.place(boundary_of(move));
  area.evaluate();
  take_modes(area, step, std::move(modes));
  if (step.marks()) {
    area.mark();
  }
  answer.set_failed(!area.is_sane());
}

/// Held at its X-nodes, an area can have a fold that the whole network lacks, as behind a series capacitor. So it stops
/// just past a fold, and the driver tells by the whole determinant which kind it was.
void follow_own_curve(Interior& area, const peer::Move& move, bool is_base_case, Answer& answer) {
  const std::span<const double> boundary = boundary_of(move);
  constexpr double loosely = 0.02;  // On the way, old factors only slow the corrector.
  const double oldest = move.stops_at_set_points() || !is_base_case ? continuation::driver_refactor_distance : loosely;
  const auto line = std::make_shared<const GivenBoundary>(area.boundary(), boundary);
  const auto start = std::make_shared<const Linearisation>(Position{area, area.boundary(), 0, line});
  const Leg leg = trace(
      start, {.sign = start->sign,
              .longest_step = is_small(area.network()) ? continuation::small_networks_step : continuation::longest_step,
              .refactor_distance = is_small(area.network()) ? 0 : oldest,
              .passes_switchbacks = is_base_case});
  if (leg.end == Leg::arrived) {
    area = leg.last->at.area.value();
    if (is_base_case && area.tangent().factors &&
        !area.is_within(continuation::answerer_refactor_distance, *area.tangent().state)) {
      area.drop_tangent();
    }
  } else if (leg.end == Leg::nose) {
    area = leg.beyond->at.area.value();
    answer.mutable_boundary()->Assign(leg.beyond->at.boundary.begin(), leg.beyond->at.boundary.end());
    answer.set_nose(static_cast<float>(rounded_up(bracket_between(*leg.last, *leg.beyond).upper, nose_bits)));
  } else {
    area = start->at.area.value();
    area.set_ramp(boundary.back());
    area.evaluate();
    take_newton_step(area, boundary, 1, answer);
    area.drop_tangent();
    if (!is_base_case && leg.last && !has_cheap_factors(area.network())) {
      answer.set_nose(static_cast<float>(rounded_up(leg.last->at.parameter, nose_bits)));
    }
  }
}

/// False if the area must follow its curve instead.
bool take_short_move(Interior& area, const peer::Move& move) {
  std::optional<Interior> moved;
  if (area.problem().relief.empty()) {
    if (!area.tangent().factors) {
      area.refactor();
    }
    moved = after_short_move(area, boundary_of(move));
  }
  if (moved) {
    area = std::move(*moved);
  }
  return moved.has_value();
}

/// Rounded up. A bus that was as low at the start does not count, so in most snapshots this is 0 and tells nothing.
float sag_of(const Interior& area) {
  const std::vector<double>& last_vm = area.problem().last_vm;
  double sag = 0;
  for (Node bus = 0; bus < area.network().bus_count() && !last_vm.empty(); ++bus) {
    const double vm = area.state().vm[bus];
    if (area.network().energised[bus] != 0 && vm < last_vm[bus] - continuation::twin_roots_pu) {
      sag = std::max(sag, continuation::lowest_usual_vm_pu - vm);
    }
  }
  return static_cast<float>(std::ceil(sag / continuation::sag_step_pu) * continuation::sag_step_pu);
}

/// The most that the errors which an outage may end with turn a bus against the X-nodes. Between held voltages on a
/// resistive line, a small error of magnitude drives a large reactive flow, and that turns the angles.
double turn_within_tolerance_rad(const Interior& area) {
  const ReducedArea reduced(area, area.state().slack, {});
  std::vector<double> rise(area.boundary().size());
  std::vector<double> slack(rise.size());
  double pu_per_slack = 0;
  const std::vector<double> flows = reduced.flows(ReducedArea::by_slack);
  for (std::size_t row = 0; row < flows.size(); row += 2) {
    pu_per_slack += flows[row];
    rise[row + 1] = continuation::last_boundary_step;
  }
  slack.rbegin()[1] = std::min(continuation::slack_per_step * continuation::last_boundary_step,
                               continuation::outage_tie_tolerance_pu / std::abs(pu_per_slack));
  const std::vector<Pair> by_rise = reduced.expand(rise, false);
  const std::vector<Pair> by_slack = reduced.expand(slack, false);
  return std::transform_reduce(by_rise.begin(), by_rise.end(), by_slack.begin(), 0.0, std::ranges::max,
                               [](Pair one, Pair other) { return std::abs(one.p) + std::abs(other.p); });
}

/// The driver ends an outage once Newton's step is short at the X-nodes and in its own area. Beside a nose, a bus of
/// this area can then still be far off: by its own residual, or by what it makes of the X-nodes' error. That is less
/// than the last correction, if `move` was one.
bool is_too_rough_for_a_result(const Interior& area, const Interior& before, const peer::Move& move) {
  constexpr double largest_error_pu = 3e-5;
  const auto is_long = [](Pair step) { return std::abs(step.q) > largest_error_pu / 3; };
  if ((move.has_newton() || move.has_curve()) && std::ranges::any_of(area.response(area.residuals()), is_long)) {
    return true;
  }
  const bool corrects = before.ramp() == 1 && (!move.has_newton() || move.newton().length() > 0);
  return !(corrects && area.is_within(largest_error_pu, before.state())) &&
         (largest_magnification(area) * continuation::last_boundary_step > largest_error_pu ||
          turn_within_tolerance_rad(area) > largest_error_pu);
}

Precision precision_for(const Interior& area, const peer::Move& move, bool is_base_case) {
  if (move.wants_updates()) {
    return Precision::rough;
  }
  if (is_base_case && !is_small(area.network())) {
    return move.has_newton() || move.has_curve() ? Precision::close : Precision::fine;
  }
  return move.wants_rounded() ? Precision::close : Precision::exact;
}

template <typename List>
void assign(List* list, std::span<const double> values) {
  list->Assign(values.begin(), values.end());
}

}  // namespace

void step_in_lockstep(Interior& area, const peer::Move& move, Answer& answer) {
  const peer::NewtonStep& step = move.newton();
  set_slack_range(area, move);
  if (move.has_curve()) {
    step_along_curve(area, move, answer);
  } else if (step.length() > 0) {
    // The last step of a relaxation has left fresh factors.
    if (!step.droops() || !area.droops() || !area.tangent().factors) {
      renew_factors(area, move);
    }
    take_newton_step(area, boundary_of(move), step.length(), answer);
    if (step.droops() && !step.keeps_droops() && !answer.failed()) {
      area.advance_droops();
      area.evaluate();
    }
  } else {
    area.end_droops();
    if (step.flattens() || step.raises()) {
      flatten(area, step);
    }
    if (step.droops()) {
      area.mark();
    }
    area.place(boundary_of(move));
    area.evaluate();
    step.droops() ? area.advance_droops(step.resets_plants()) : switch_plants(area, step);
    answer.set_failed(step.droops() && step.unlimited_rank() > 0 && !area.lift_limits(step.unlimited_rank()));
    area.evaluate();
  }
  if (step.narrowing() > 0 && area.droops() && !answer.failed()) {
    area.narrow_droops(step.narrowing());
    area.evaluate();
  }
  if (!answer.failed()) {
    renew_factors(area, move);
    answer.set_has_jumped(!area.is_near_mark(2 * continuation::longest_switchback));
  }
}

void describe_state(const Interior& area, Answer& answer) {
  const Network& network = area.network();
  const State& state = area.state();
  double lowest_pu = 1;
  double highest_pu = 1;
  answer.set_holds_voltage(area.droops() ? area.droops()->regulates()
                                         : std::ranges::count(state.modes, Mode::holding) > 0);
  for (Node node = 0; node < network.bus_count(); ++node) {
    if (network.energised[node] != 0) {
      lowest_pu = std::min(lowest_pu, state.vm[node]);
      highest_pu = std::max(highest_pu, state.vm[node]);
    }
  }
  answer.set_has_switched(state.modes != (is_outage(area) ? area.problem().start.modes : area.problem().stated_modes));
  if (!is_outage(area)) {
    const std::ptrdiff_t holding = std::ranges::count(state.modes, Mode::holding);
    answer.set_holding_plants(std::min<std::ptrdiff_t>(holding, relaxation::few_plants + 1));
    answer.set_has_opposed_plants(area.problem().has_opposed_plants);
  }
  answer.set_implausible(
      lowest_pu < continuation::lowest_plausible_vm_pu || highest_pu > continuation::highest_plausible_vm_pu ||
      has_line_past_right_angle(network, area.packed(), state) ||
      (area.ramp() == 1 && area.is_balanced() && has_circulating_ring(network, area.packed(), state)));
  answer.set_has_shifted(!area.is_near_mark(continuation::longest_switchback));
  answer.set_is_balanced(area.is_balanced() && !area.droops());
  answer.set_wants_switching(area.droops() ? !area.droops()->is_at_rest() : !area.breaches().empty());
  answer.set_sag(answer.is_balanced() && !answer.wants_switching() ? sag_of(area) : 0);

  double overdrawn_pu = 0;
  for (const Unit& unit : area.packed().sharing_units) {
    overdrawn_pu += unit.spread * std::abs(area.slack_range().excess(state.slack));
  }
  answer.set_overdrawn(overdrawn_pu > area.packed().impedance.narrowed(interior_tolerance_pu / 10));
  if (!answer.has_slack_range()) {
    *answer.mutable_slack_range() = told_slack_range(network);
  }
}

bool is_solved(const Answer& answer) {
  return answer.is_balanced() && !answer.wants_switching() && answer.boundary().empty();
}

PathPoint PathPoint::after(const peer::Move& move, bool is_base_case) const {
  PathPoint next{area, jacobian, {}, history, {move.boundary().begin(), move.boundary().end()}};
  if (move.has_newton() || move.has_curve()) {
    step_in_lockstep(next.area, move, next.answer);
  } else if (move.restarts()) {
    next.area = area.restarted(move.draw());
  } else {
    set_slack_range(next.area, move);
    next.area.stop_at_set_points(move.stops_at_set_points());
    const bool may_be_short = move.wants_updates() || (!is_base_case && !has_cheap_factors(area.network()));
    if (!may_be_short || !take_short_move(next.area, move)) {
      follow_own_curve(next.area, move, is_base_case, next.answer);
    }
    next.area.stop_at_set_points(false);
  }
  if (next.answer.failed()) {
    return next;
  }
  if (!next.area.tangent().factors) {
    next.area.refactor();
  }
  if (answer.has_slack_range() && &next.area.network() == &area.network()) {
    *next.answer.mutable_slack_range() = answer.slack_range();
  }
  next.answer.set_has_opposed_plants(answer.has_opposed_plants());
  describe_state(next.area, next.answer);
  if (!is_base_case && next.area.ramp() == 1 && is_solved(next.answer) &&
      is_too_rough_for_a_result(next.area, area, move)) {
    next.answer.set_is_balanced(false);
  }
  next.answer.set_is_negative(next.area.sign() < 0);

  const ReducedArea reduced(next.area, next.area.state().slack);
  assign(next.answer.mutable_flows(), next.area.tie_flows());
  assign(next.answer.mutable_balanced_flows(), reduced.flows(ReducedArea::residuals));
  assign(next.answer.mutable_by_slack(), reduced.flows(ReducedArea::by_slack));
  if (!next.area.problem().relief.empty() || next.area.problem().ramped) {
    assign(next.answer.mutable_by_share(), reduced.flows(ReducedArea::by_share));
  }
  next.history.note_step(area.boundary(), next.area.boundary());
  next.jacobian = tell_jacobian(reduced, jacobian, next.history, precision_for(area, move, is_base_case), next.answer);
  return next;
}

}  // namespace tieline::solver
