#include "solver/area/interior.hpp"

#include <cmath>
#include <set>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

constexpr double least_vm_pu = 0.05;
constexpr double switching_residual_pu = 1e-3;
constexpr double chord_stride = 0.1;
constexpr int most_interior_steps = 80;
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

}  // namespace

Interior::Interior(std::shared_ptr<const Problem> problem, Tangent tangent)
    : problem_(std::move(problem)),
      network_(problem_->network),
      ties_(live_ties(*network_)),
      stiffness_pu_(largest_admittance_pu(*network_)),
      tolerance_pu_(problem_->tolerance_pu + rounding_share * stiffness_pu_),
      state_(problem_->start),
      label_(label_of(*network_, state_.modes)),
      tangent_(std::move(tangent)) {}

double Interior::follow(const peer::Move& move) {
  check(move.voltages_size() == 2 * std::ssize(ties_), "a move covers the area's live halves");
  undivided_ = move.undivided();
  double stride = 0;
  if (move.length() > 0) {
    if (residuals_.empty()) {
      evaluate();
    }
    if (!tangent_.factors) {
      refactor();
    }
    std::vector<Pair> step = newton_side(move.length());
    add_slack_step(move, step);
    tangent_.factors->forward(step);
    std::fill(step.begin() + network_->bus_count(), step.end(), Pair{});
    for (int place = 0; place < std::ssize(ties_); ++place) {
      const Node node = network_->bus_count() + ties_[place];
      step[node] = {move.voltages(2 * place) - state_.va[node], move.voltages(2 * place + 1) - state_.vm[node]};
    }
    tangent_.factors->backward(step);
    stride = stride_of(step);
    take(step, 1);
  }
  for (int place = 0; place < std::ssize(ties_); ++place) {
    state_.va[network_->bus_count() + ties_[place]] = move.voltages(2 * place);
    state_.vm[network_->bus_count() + ties_[place]] = move.voltages(2 * place + 1);
  }
  state_.slack = move.slack();
  excess_ = move.excess();
  return stride;
}

/// In lockstep the units move as the Jacobian said they would, even past their limits. The X-nodes have moved to suit
/// that, so any other power would be forced through the ties, and the step would not be a central solver's.
void Interior::add_slack_step(const peer::Move& move, std::span<Pair> side) const {
  for (const Unit& unit : network_->units) {
    if (unit.running) {
      side[unit.bus].p += unit.spread * (move.excess() - excess_) +
                          (move.solve_interior() ? unit.move(move.slack()) - unit.move(state_.slack)
                                                 : unit.slope(state_.slack) * (move.slack() - state_.slack));
    }
  }
}

std::vector<Pair> Interior::newton_side(double length) const {
  std::vector<Pair> side(residuals_.size());
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    side[bus] = {-length * residuals_[bus].p, -length * residuals_[bus].q};
  }
  return side;
}

double Interior::stride_of(std::span<const Pair> step) const {
  double stride = 0;
  for (const Pair& change : step) {
    stride = std::max(stride, 1.5 * std::abs(change.q));
  }
  for (const Line& line : network_->lines) {
    stride = std::max(stride, line.live ? std::abs(step[line.from].p - step[line.to].p) : 0);
  }
  return stride;
}

double Interior::distance_from(const State& earlier) const {
  std::vector<Pair> change(state_.vm.size());
  for (std::size_t node = 0; node < change.size(); ++node) {
    change[node] = {state_.va[node] - earlier.va[node], state_.vm[node] - earlier.vm[node]};
  }
  return stride_of(change);
}

void Interior::take(std::span<const Pair> step, double length) {
  for (Node bus = 0; bus < network_->bus_count(); ++bus) {
    state_.va[bus] += length * step[bus].p;
    state_.vm[bus] += length * step[bus].q;
  }
}

void Interior::set_ramp(double ramp) {
  if (std::exchange(ramp_, ramp) != ramp && problem_->ramped) {
    network_ = std::make_shared<const Network>(problem_->ramped(ramp));
    tangent_ = {};
  }
}

void Interior::set_droop(double over_range_pu) {
  Droop droop{over_range_pu};
  for (Node bus = 0; droop.is_on() && bus < network_->bus_count(); ++bus) {
    const Plant& plant = network_->buses[bus].plant;
    // Away from a solution, what the network draws from a bus that is held can be anything.
    const double made = is_held(state_, bus) ? plant.scheduled.imag() : given_reactive(state_, bus, plant);
    droop.reactive.push_back(std::max(plant.q_min, std::min(made, plant.q_max)));
  }
  if (over_range_pu != state_.droop.over_range_pu) {
    tangent_ = {};
  }
  state_.droop = std::move(droop);
}

void Interior::evaluate() {
  voltages_ = phasors(state_);
  powers_ = node_powers(*network_, voltages_);
  for (std::size_t bus = 0; ramp_ != 1 && bus < problem_->relief.size(); ++bus) {
    powers_[bus] -= (1 - ramp_) * problem_->relief[bus];
  }
  find_residuals();
}

void Interior::find_residuals() {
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
      const bool held = is_held(state_, bus);
      residual.q = held ? state_.vm[bus] - plant.set_point : needed.imag() - given_reactive(state_, bus, plant);
      // A voltage off its setpoint counts as the flow that it could drive.
      const double allowance = bus == problem_->anchor ? problem_->anchor_allowance_pu : 0;
      raise(residual_pu_,
            std::max(std::abs(residual.p) - allowance, 0.0) + std::abs(residual.q) * (held ? stiffness_pu_ : 1));
    }
  }
  for (Node node = network.bus_count(); node < network.node_count(); ++node) {
    residuals_[node] = {powers_[node].real(), powers_[node].imag()};
  }
}

bool Interior::is_sane() const {
  return std::isfinite(residual_pu_) && std::ranges::all_of(state_.vm, [](double vm) { return vm > least_vm_pu; });
}

bool Interior::switch_modes(double share, peer::Move::Resort resort) {
  if (share == 0 && resort == peer::Move::NONE) {
    return false;
  }
  const std::vector<Mode> before = state_.modes;
  switch_worst(breaches(), share, resort, state_.modes);
  if (state_.modes == before) {
    return false;
  }
  label_ = label_of(*problem_->network, state_.modes);
  tangent_ = {};
  find_residuals();
  return true;
}

void Interior::refactor() {
  const std::span<const Pair> divided = undivided_ ? std::span<const Pair>() : residuals_;
  tangent_ = {std::make_shared<const BorderedLu>(
                  factor_jacobian(*problem_->layout, *network_, state_, voltages_, problem_->anchor, divided)),
              std::make_shared<const State>(state_)};
}

std::vector<Pair> Interior::response(std::vector<Pair> side) const {
  tangent_.factors->forward(side);
  std::fill(side.begin() + network_->bus_count(), side.end(), Pair{});
  tangent_.factors->backward(side);
  return side;
}

bool Interior::converge(bool switching) {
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
    const std::vector<Pair> step = response(newton_side(1));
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

bool Interior::solve_at(const peer::Move& move) {
  set_ramp(move.ramp());
  evaluate();
  if (follow(move) > chord_stride) {
    tangent_ = {};
  }
  evaluate();
  return converge(false);
}

}  // namespace tieline::solver
