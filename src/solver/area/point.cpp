#include "solver/area/point.hpp"

#include <cmath>
#include <numeric>
#include <set>

#include "base/check.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr double longest_stride = 0.5;
constexpr double least_vm_pu = 0.05;
/// One more Newton step from a point this near is good enough to judge the reactive limits by.
constexpr double near_stride = 0.03;
constexpr double near_residual_pu = 0.1;
constexpr double switching_residual_pu = 1e-3;
constexpr double negligible_residual_pu = 1e-8;
/// Factors are kept until the state is this far from where they were taken.
constexpr double renewed_tangent_distance = 3e-3;
constexpr double lazy_tangent_distance = 0.02;
constexpr double chord_stride = 0.1;
/// No voltage of a network of inductances moves much further than the X-nodes do.
constexpr double resonant_gain = 2;
constexpr int most_interior_steps = 80;
/// A bus that has moved this far, to an unusual voltage, may have gone to another root.
constexpr double doubtful_change_pu = 0.08;
/// Rounding in the flow of the stiffest line sets a floor under the residuals.
constexpr double rounding_share = 2e-14;

/// Unlike std::max, it keeps a NaN.
void raise(double& largest, double value) {
  if (!(value <= largest) && !std::isnan(largest)) {
    largest = value;
  }
}

double largest_admittance_pu(const Network& network) {
  double largest = 1;
  for (const Line& line : network.lines) {
    largest = std::max(largest, line.live ? std::norm(line.y_tt) : 0);
  }
  return std::sqrt(largest);
}

double total(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace

Point::Point(std::shared_ptr<const Problem> problem, Tangent tangent, std::shared_ptr<const peer::Jacobian> jacobian)
    : problem_(std::move(problem)),
      network_(problem_->network),
      ties_(live_ties(*network_)),
      stiffness_pu_(largest_admittance_pu(*network_)),
      tolerance_pu_(problem_->tolerance_pu + rounding_share * stiffness_pu_),
      state_(problem_->start),
      tangent_(std::move(tangent)),
      jacobian_(std::move(jacobian)),
      total_slope_(total(slack_slopes(*network_, state_.slack, false))) {
  labels_.label(state_.modes);
}

Point Point::at_start(std::shared_ptr<const Problem> problem) {
  Point point(std::move(problem));
  point.evaluate();
  return point;
}

Point Point::after(const peer::Move& move) const {
  check(move.voltages_size() == 2 * std::ssize(ties_), "a move covers the area's live halves");
  Point next = *this;
  next.follow(move);
  next.stalled_ = next.stride_ > std::max(0.7 * stride_, near_stride / 3);
  if (next.stride_ > longest_stride && !move.solve_interior()) {
    next.balance_ = Answer::OVERSHOT;
    return next;
  }
  bool disturbed = move.length() < 1;
  if (move.ramp() != ramp_) {
    disturbed = disturbed || problem_->ramped || !problem_->relief.empty();
    next.ramp_ = move.ramp();

    if (problem_->ramped) {
      next.network_ = std::make_shared<const Network>(problem_->ramped(move.ramp()));
      next.tangent_ = {};
    }
  }
  next.evaluate();
  if (next.switch_modes(move.switching_share(), move.resort())) {
    disturbed = true;
  }
  if (!next.is_sane() || (move.solve_interior() && !next.converge(true))) {
    next.balance_ = Answer::FAILED;
    return next;
  }
  const bool near =
      next.residual_pu_ < 1e-4 || (!disturbed && next.residual_pu_ < near_residual_pu && next.stride_ < near_stride);
  next.balance_ = near ? Answer::NEAR : Answer::FAR;
  if (next.residual_pu_ < tolerance_pu_) {
    next.balance_ = Answer::EXACT;
  }
  next.wants_switching_ = !find_breaches(*next.network_, next.state_, next.powers_).empty();
  next.update_jacobian(move, *this);
  return next;
}

void Point::follow(const peer::Move& move) {
  stride_ = 0;
  if (move.length() > 0) {
    if (residuals_.empty()) {
      evaluate();
    }
    if (!tangent_.factors) {
      refactor();
    }
    std::vector<Pair> step = newton_side(move.length());
    for (const Unit& unit : network_->units) {
      if (unit.running) {
        step[unit.bus].p += unit.move(move.slack()) - unit.move(state_.slack) + unit.spread * (move.excess() - excess_);
      }
    }
    tangent_.factors->forward(step);
    std::fill(step.begin() + network_->bus_count(), step.end(), Pair{});
    for (int place = 0; place < std::ssize(ties_); ++place) {
      const Node node = network_->bus_count() + ties_[place];
      step[node] = {move.voltages(2 * place) - state_.va[node], move.voltages(2 * place + 1) - state_.vm[node]};
    }
    tangent_.factors->backward(step);
    stride_ = stride_of(step);
    take(step, 1);
  }
  for (int place = 0; place < std::ssize(ties_); ++place) {
    state_.va[network_->bus_count() + ties_[place]] = move.voltages(2 * place);
    state_.vm[network_->bus_count() + ties_[place]] = move.voltages(2 * place + 1);
  }
  state_.slack = move.slack();
  excess_ = move.excess();
}

std::vector<Pair> Point::newton_side(double length) const {
  std::vector<Pair> side(residuals_.size());
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    side[bus] = {-length * residuals_[bus].p, -length * residuals_[bus].q};
  }
  return side;
}

double Point::stride_of(std::span<const Pair> step) const {
  double stride = 0;
  for (const Pair& change : step) {
    stride = std::max(stride, 1.5 * std::abs(change.q));
  }
  for (const Line& line : network_->lines) {
    stride = std::max(stride, line.live ? std::abs(step[line.from].p - step[line.to].p) : 0);
  }
  return stride;
}

double Point::distance_from(const State& earlier) const {
  std::vector<Pair> change(state_.vm.size());
  for (std::size_t node = 0; node < change.size(); ++node) {
    change[node] = {state_.va[node] - earlier.va[node], state_.vm[node] - earlier.vm[node]};
  }
  return stride_of(change);
}

void Point::take(std::span<const Pair> step, double length) {
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    state_.va[bus] += length * step[bus].p;
    state_.vm[bus] += length * step[bus].q;
  }
}

void Point::evaluate() {
  voltages_ = phasors(state_);
  powers_ = node_powers(*network_, voltages_);
  for (std::size_t bus = 0; ramp_ != 1 && bus < problem_->relief.size(); ++bus) {
    powers_[bus] -= (1 - ramp_) * problem_->relief[bus];
  }
  find_residuals();
}

void Point::find_residuals() {
  const Network& network = *network_;
  residuals_.assign(network.node_count(), {});
  for (const Unit& unit : network.units) {
    if (unit.running) {
      residuals_[unit.bus].p -= unit.scheduled.real() + unit.move(state_.slack) + unit.spread * excess_;
    }
  }
  residual_pu_ = 0;
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0) {
      const Plant& plant = network.buses[bus].plant;
      const Complex needed = powers_[bus] + network.buses[bus].load;
      Pair& residual = residuals_[bus];
      residual.p += needed.real();
      residual.q = state_.modes[bus] == Mode::holding ? state_.vm[bus] - plant.set_point
                                                      : needed.imag() - given_reactive(plant, state_.modes[bus]);
      // A voltage off its setpoint counts as the flow that it could drive.
      raise(residual_pu_,
            std::abs(residual.p) + std::abs(residual.q) * (state_.modes[bus] == Mode::holding ? stiffness_pu_ : 1));
    }
  }
  for (Node node = network.bus_count(); node < network.node_count(); ++node) {
    residuals_[node] = {powers_[node].real(), powers_[node].imag()};
  }
}

bool Point::switch_modes(double share, peer::Move::Resort resort) {
  if (share == 0 && resort == peer::Move::NONE) {
    return false;
  }
  const std::vector<Mode> before = state_.modes;
  switch_worst(find_breaches(*network_, state_, powers_), share, resort, state_.modes);
  if (state_.modes == before) {
    return false;
  }
  label_ = labels_.label(state_.modes);
  tangent_ = {};
  find_residuals();
  return true;
}

void Point::refactor() {
  tangent_ = {std::make_shared<const BorderedLu>(
                  factor_jacobian(*problem_->layout, *network_, state_, voltages_, problem_->anchor, residuals_)),
              std::make_shared<const State>(state_)};
}

bool Point::solve_interior(const peer::Move& move) {
  ramp_ = move.ramp();
  evaluate();
  follow(move);
  evaluate();
  if (stride_ > chord_stride) {
    tangent_ = {};
  }
  return converge(false);
}

std::vector<Pair> Point::resonance(const std::vector<Pair>& weights) {
  if (!tangent_.factors) {
    refactor();
  }
  // The Jacobian is nearly symmetric, so the residuals that move that sum most are like the interior's response to
  // the same pattern of X-node voltages.
  std::vector<Pair> step = weights;
  tangent_.factors->backward(step);
  std::fill(step.begin() + network_->bus_count(), step.end(), Pair{});
  return step;
}

double Point::unfold(std::vector<Pair>& side, const std::vector<Pair>& weights) const {
  tangent_.factors->forward(side);
  double slope = 0;
  for (Node node = network_->bus_count(); node < network_->node_count(); ++node) {
    slope -= weights[node].p * side[node].p + weights[node].q * side[node].q;
    side[node] = {};
  }
  tangent_.factors->backward(side);
  return slope;
}

void Point::follow_resonance(const std::vector<Pair>& weights, double change_pu) {
  std::vector<Pair> step = resonance(weights);
  double gain = 0;
  for (const Pair& response : step) {
    gain = std::max({gain, std::abs(response.p), std::abs(response.q)});
  }
  if (gain > resonant_gain) {
    const double slope = unfold(step, weights);
    take(step, std::clamp(change_pu / slope, -interior_tolerance_pu / gain, interior_tolerance_pu / gain));
    evaluate();
  }
}

bool Point::cross_resonance(const std::vector<Pair>& weights, double change_pu) {
  tangent_ = {};
  std::vector<Pair> step = resonance(weights);
  const double slope = unfold(step, weights);
  take(step, change_pu / slope);
  evaluate();
  tangent_ = {};
  return converge(false);
}

bool Point::converge(bool switching) {
  std::set<std::uint32_t> tried{label_};
  double share = 1;
  int setbacks = 0;
  for (int steps = 0; steps < most_interior_steps && setbacks < 4 && is_sane(); ++steps) {
    const bool switched = switching && residual_pu_ < switching_residual_pu && switch_modes(share, peer::Move::NONE);
    if (switched && !tried.insert(label_).second) {
      share /= 16;
      ++setbacks;
    }
    if (!switched && residual_pu_ < tolerance_pu_) {
      return true;
    }
    const bool fresh = !tangent_.factors;
    if (fresh) {
      refactor();
    }
    std::vector<Pair> step = newton_side(1);
    tangent_.factors->forward(step);
    std::fill(step.begin() + network_->bus_count(), step.end(), Pair{});
    tangent_.factors->backward(step);
    const double stride = stride_of(step);
    const double before_pu = residual_pu_;
    take(step, std::min(1.0, longest_stride / stride));
    evaluate();
    // Old factors serve while each step gains a digit or so. A long step's own residual says nothing about that.
    if (stride > chord_stride || (!fresh && residual_pu_ > 0.2 * before_pu)) {
      tangent_ = {};
    }
    setbacks += fresh && residual_pu_ > before_pu && stride > near_stride ? 1 : 0;
  }
  return false;
}

double Point::anchor_turn(std::vector<Pair> side) const {
  tangent_.factors->forward(side);
  std::fill(side.begin() + network_->bus_count(), side.end(), Pair{});
  tangent_.factors->backward(side);
  return side[*problem_->anchor].p;
}

void Point::update_jacobian(const peer::Move& move, const Point& parent) {
  if (!tangent_.factors ||
      distance_from(*tangent_.state) > (move.renew() ? renewed_tangent_distance : lazy_tangent_distance)) {
    refactor();
  }
  const std::vector<double> slopes = slack_slopes(*network_, state_.slack, move.spreading());
  total_slope_ = total(slopes);
  if (jacobian_ && !move.renew() && tangent_.factors == parent.tangent_.factors &&
      total_slope_ == parent.total_slope_) {
    return;
  }
  Matrix matrix(2, 3);
  if (problem_->anchor) {
    // The anchor stands in for an X-node. Its one condition is that the spring stays slack.
    std::vector<Pair> side(network_->node_count());
    std::ranges::transform(slopes, side.begin(), [](double slope) { return Pair{slope, 0}; });
    matrix[0][2] = anchor_turn(std::move(side));
    matrix[1][1] = 1;
  } else {
    matrix = boundary_jacobian(*tangent_.factors, ties_, slopes);
  }
  auto fresh = std::make_shared<const peer::Jacobian>(pack(matrix));
  if (!jacobian_ || move.renew() || has_moved(*jacobian_, *fresh, matrix.rows() / 2)) {
    jacobian_ = std::move(fresh);
  }
}

peer::NewtonAnswer Point::answer(std::uint64_t known_jacobian) const {
  Answer answer;
  answer.set_balance(balance_);
  if (balance_ == Answer::FAILED || balance_ == Answer::OVERSHOT) {
    return answer;
  }
  answer.set_stalled(stalled_);
  answer.set_mode_label(label_);
  answer.set_wants_switching(wants_switching_);
  answer.set_has_headroom(total(slack_slopes(*network_, state_.slack, false)) != 0);
  answer.set_overdrawn(is_overdrawn());
  answer.set_doubtful(is_doubtful());
  answer.set_holds_voltage(std::ranges::count(state_.modes, Mode::holding) > 0);
  if (jacobian_->id() != known_jacobian) {
    *answer.mutable_jacobian() = *jacobian_;
  }
  const auto add = [&](std::span<const Pair> by_node, google::protobuf::RepeatedField<double>& list) {
    for (const int tie : ties_) {
      list.Add(by_node[network_->bus_count() + tie].p);
      list.Add(by_node[network_->bus_count() + tie].q);
    }
  };
  add(residuals_, *answer.mutable_flows());
  if (problem_->anchor) {
    answer.mutable_flows()->Resize(2, 0);
    answer.add_balanced_flows(anchor_turn(residuals_));
    answer.add_balanced_flows(0);
  } else if (residual_pu_ < negligible_residual_pu) {
    *answer.mutable_balanced_flows() = answer.flows();
  } else {
    std::vector<Pair> side = residuals_;
    tangent_.factors->forward(side);
    add(side, *answer.mutable_balanced_flows());
  }
  return answer;
}

bool Point::is_solution() const {
  return balance_ == Answer::EXACT && ramp_ == 1 && !is_overdrawn() && !wants_switching_;
}

bool Point::is_sane() const {
  return std::isfinite(residual_pu_) && std::ranges::all_of(state_.vm, [](double vm) { return vm > least_vm_pu; });
}

bool Point::is_overdrawn() const {
  return excess_ != 0 && std::abs(excess_ * total(slack_slopes(*network_, 0, true))) > interior_tolerance_pu / 10;
}

bool Point::is_doubtful() const {
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    const double start = problem_->start.vm[bus];
    if (network_->energised[bus] != 0 && (state_.vm[bus] < std::clamp(start - doubtful_change_pu, 0.45, 0.92) ||
                                          state_.vm[bus] > std::clamp(start + doubtful_change_pu, 1.2, 1.5))) {
      return true;
    }
  }
  return false;
}

std::size_t Point::bytes_beyond(const Point& parent) const {
  const bool shared = !tangent_.factors || tangent_.factors == parent.tangent_.factors;
  return 64 * state_.vm.size() + (shared ? 0 : tangent_.factors->blocks().size_bytes());
}

}  // namespace tieline::solver
