#include "solver/area/point.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/area/jacobian.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr double near_residual_pu = 0.1;
constexpr double small_residual_pu = 1e-4;
constexpr double negligible_residual_pu = 1e-8;
/// Factors are kept until the state is this far from where they were taken.
constexpr double renewed_tangent_distance = 3e-3;
constexpr double lazy_tangent_distance = 0.02;
constexpr double slow_convergence = 0.3;
/// A bus that has moved this far, to an unusual voltage, may have gone to another root.
constexpr double doubtful_change_pu = 0.08;
/// A bus that starts below this is near its nose, and the two roots are close together. A base case is slower to doubt,
/// since its second opinion holds up the whole snapshot.
constexpr double low_before_outage_pu = 0.9;
constexpr double low_before_base_case_pu = 0.75;
/// The equations also have roots at which a bus is all but short-circuited. No network runs there.
constexpr double collapsed_vm_pu = 0.25;

bool has_collapsed(const Interior& interior) {
  const Network& network = interior.network();
  for (Node node = 0; node < network.node_count(); ++node) {
    if (network.energised[node] != 0 && interior.state().vm[node] < collapsed_vm_pu) {
      return true;
    }
  }
  return false;
}

double total(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

}  // namespace

Point::Point(std::shared_ptr<const Problem> problem, Tangent tangent, std::shared_ptr<const peer::Jacobian> jacobian)
    : interior_(std::move(problem), std::move(tangent)),
      jacobian_(std::move(jacobian)),
      total_slope_(total(slack_slopes(interior_.network(), interior_.state().slack, false))) {}

Point Point::after(const peer::Move& move) const {
  Point next = *this;
  Interior& there = next.interior_;
  next.stride_ = there.follow(move);
  next.stalled_ = next.stride_ > std::max(0.7 * stride_, near_stride / 3);
  if (next.stride_ > longest_stride && !move.solve_interior()) {
    next.balance_ = Answer::OVERSHOT;
    return next;
  }
  const bool ramps = move.ramp() != there.ramp() && (there.problem().ramped || !there.problem().relief.empty());
  there.set_ramp(move.ramp());
  if (move.has_droop_pu()) {
    there.set_droop(move.droop_pu());
  }
  there.evaluate();
  const bool switched = there.switch_modes(move.switching_share(), move.resort());
  if (!there.is_sane() || (move.solve_interior() && !there.converge(true))) {
    next.balance_ = Answer::FAILED;
    return next;
  }
  // Only a whole step on unchanged equations tells by its length how near a solution is.
  const bool converges =
      move.length() >= 1 && !ramps && !move.has_droop_pu() && !switched && next.stride_ < near_stride;
  const bool near = there.residual_pu() < (converges ? near_residual_pu : small_residual_pu);
  next.balance_ = there.is_balanced() ? Answer::EXACT : (near ? Answer::NEAR : Answer::FAR);
  next.wants_switching_ = !there.breaches().empty();
  // A limit that switches may yet lead away from such a root.
  if (near && !next.wants_switching_ && has_collapsed(there)) {
    next.balance_ = Answer::FAILED;
    return next;
  }
  next.update_jacobian(move, *this);
  return next;
}

double Point::anchor_turn(std::vector<Pair> side) const {
  return interior_.response(std::move(side))[interior_.problem().anchor.value()].p;
}

void Point::update_jacobian(const peer::Move& move, const Point& parent) {
  const Tangent& tangent = interior_.tangent();
  // At the nose the Jacobian is all but singular, and the least move makes old factors converge slowly.
  const bool creeps = move.renew() && move.length() >= 1 && !interior_.is_balanced() &&
                      interior_.residual_pu() > slow_convergence * parent.interior_.residual_pu();
  if (!tangent.factors || (creeps && parent.balance_ == Answer::NEAR) ||
      interior_.distance_from(*tangent.state) > (move.renew() ? renewed_tangent_distance : lazy_tangent_distance)) {
    interior_.refactor();
  }
  const std::vector<double> slopes = slack_slopes(interior_.network(), interior_.state().slack, move.spreading());
  total_slope_ = total(slopes);
  if (jacobian_ && !move.renew() && tangent.factors == parent.interior_.tangent().factors &&
      total_slope_ == parent.total_slope_) {
    return;
  }
  Matrix matrix(2, 3);
  if (interior_.problem().anchor) {
    // The anchor stands in for an X-node. Its one condition is that the spring stays slack.
    std::vector<Pair> side(interior_.network().node_count());
    std::ranges::transform(slopes, side.begin(), [](double slope) { return Pair{slope, 0}; });
    matrix[0][2] = anchor_turn(std::move(side));
    matrix[1][1] = 1;
  } else {
    matrix = boundary_jacobian(*tangent.factors, interior_.ties(), slopes);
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
  const Network& network = interior_.network();
  answer.set_stalled(stalled_);
  answer.set_mode_label(interior_.mode_label());
  answer.set_wants_switching(wants_switching_);
  answer.set_has_headroom(total(slack_slopes(network, interior_.state().slack, false)) != 0);
  answer.set_overdrawn(is_overdrawn());
  add_doubts(answer);
  answer.set_turned(interior_.tangent().factors->sign() == -interior_.problem().base_sign);
  answer.set_holds_voltage(std::ranges::count(interior_.state().modes, Mode::holding) > 0);
  if (jacobian_->id() != known_jacobian) {
    *answer.mutable_jacobian() = *jacobian_;
  }
  const auto add = [&](std::span<const Pair> by_node, google::protobuf::RepeatedField<double>& list) {
    for (const int tie : interior_.ties()) {
      list.Add(by_node[network.bus_count() + tie].p);
      list.Add(by_node[network.bus_count() + tie].q);
    }
  };
  add(interior_.residuals(), *answer.mutable_flows());
  if (interior_.problem().anchor) {
    answer.mutable_flows()->Resize(2, 0);
    answer.add_balanced_flows(anchor_turn(interior_.residuals()));
    answer.add_balanced_flows(0);
  } else if (interior_.residual_pu() < negligible_residual_pu) {
    *answer.mutable_balanced_flows() = answer.flows();
  } else {
    std::vector<Pair> side = interior_.residuals();
    interior_.tangent().factors->forward(side);
    add(side, *answer.mutable_balanced_flows());
  }
  return answer;
}

bool Point::is_solution() const {
  return balance_ == Answer::EXACT && interior_.ramp() == 1 && !interior_.state().droop.is_on() && !is_overdrawn() &&
         !wants_switching_;
}

bool Point::is_overdrawn() const {
  const double excess = interior_.excess();
  return excess != 0 &&
         std::abs(excess * total(slack_slopes(interior_.network(), 0, true))) > interior_tolerance_pu / 10;
}

void Point::add_doubts(Answer& answer) const {
  const double low_pu = interior_.problem().base_sign != 0 ? low_before_outage_pu : low_before_base_case_pu;
  const Network& network = interior_.network();
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const double start = interior_.problem().start.vm[bus];
    const double vm = interior_.state().vm[bus];
    const double fall_pu = start < low_pu ? doubtful_change_pu / 4 : doubtful_change_pu;
    if (network.energised[bus] != 0 && vm < std::clamp(start - fall_pu, 0.45, 0.92)) {
      answer.set_sunk(true);
      answer.set_doubtful(true);
    } else if (network.energised[bus] != 0 && vm > std::clamp(start + doubtful_change_pu, 1.2, 1.5)) {
      answer.set_doubtful(true);
    }
  }
}

std::size_t Point::bytes_beyond(const Point& parent) const {
  const auto& factors = interior_.tangent().factors;
  const bool shared = !factors || factors == parent.interior_.tangent().factors;
  return 64 * interior_.state().vm.size() + (shared ? 0 : factors->blocks().size_bytes());
}

}  // namespace tieline::solver
