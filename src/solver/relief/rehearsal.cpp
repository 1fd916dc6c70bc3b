#include "solver/relief/rehearsal.hpp"

#include <algorithm>
#include <numeric>

#include "solver/relief/constants.hpp"

namespace tieline::solver {
namespace {

/// Newton's method. The buses' factors follow each switch, and the boundary's are kept for as long as they serve.
class Rehearsal {
 public:
  Rehearsal(const LinearIsland& from, Network network, std::span<const peer::Tangent* const> others)
      : from_(from),
        others_(others),
        interior_(posed(from.interior(), std::move(network)), from.interior().tangent()),
        taken_by_others_(from.interior().tie_flows()) {
    std::ranges::transform(taken_by_others_, taken_by_others_.begin(), std::negate{});
    interior_.evaluate();
  }

  std::optional<LinearIsland> solve() {
    double last_stride = std::numeric_limits<double>::infinity();
    for (int steps = 0; steps < relief::most_rehearsed_steps; ++steps) {
      const double stride = step();
      if (!interior_.is_sane() || !(stride < 2 * longest_stride)) {
        break;
      }
      const bool is_slow = stride > relief::slow_contraction * std::exchange(last_stride, stride);
      if ((stride < near_stride || is_slow) && switch_plants()) {
        last_stride = std::numeric_limits<double>::infinity();
      } else if (stride < relief::rehearsed_stride) {
        return from_.at(std::move(interior_));
      } else if (is_slow) {
        renewed_.emplace(from_.at(interior_)).join(others_);
        interior_ = renewed_->interior();
        last_stride = std::numeric_limits<double>::infinity();
      }
    }
    return std::nullopt;
  }

 private:
  static std::shared_ptr<const Problem> posed(const Interior& from, Network network) {
    auto problem = std::make_shared<Problem>(from.problem());
    problem->network = std::make_shared<const Network>(std::move(network));
    problem->start = from.state();
    return problem;
  }

  double step() {
    std::vector<double> boundary = interior_.boundary();
    const std::vector<double> moves = interior_.ties().empty() ? std::vector{slack_step_alone()} : boundary_step();
    std::ranges::transform(moves, boundary, boundary.begin(), std::plus{});
    const double stride = interior_.follow(boundary);
    interior_.evaluate();
    return stride;
  }

  /// It keeps the anchor's spring from bearing any power.
  [[nodiscard]] double slack_step_alone() const {
    const Node anchor = interior_.problem().anchor.value();
    std::vector<Pair> by_slack(interior_.residuals().size());
    interior_.add_by_slack(1, by_slack);
    return -interior_.response(interior_.residuals())[anchor].p / interior_.response(std::move(by_slack))[anchor].p;
  }

  /// What the step leaves to the others is all that is kept of them, since they are linear.
  std::vector<double> boundary_step() {
    std::vector<Pair> reduced = interior_.residuals();
    interior_.tangent().factors->forward(reduced);
    const LinearIsland& linear = renewed_ ? *renewed_ : from_;
    std::vector<double> lack = linear.at_live_x_nodes(reduced);
    std::ranges::transform(lack, taken_by_others_, lack.begin(), [](double own, double other) { return -own - other; });
    const std::vector<double> moves = linear.boundary().solve(lack);
    const Matrix& own = linear.boundary().own_jacobian();
    for (int row = 0; row < own.rows(); ++row) {
      taken_by_others_[row] += lack[row] - std::transform_reduce(moves.begin(), moves.end(), own[row], 0.0);
    }
    return moves;
  }

  bool switch_plants() {
    std::vector<Mode> modes = interior_.state().modes;
    for (const Breach& breach : interior_.breaches()) {
      if (breach.size > relief::least_rehearsed_breach_pu) {
        modes[breach.bus] = breach.wanted;
      }
    }
    if (modes == interior_.state().modes) {
      return false;
    }
    interior_.switch_and_refactor(std::move(modes));
    return true;
  }

  const LinearIsland& from_;
  std::span<const peer::Tangent* const> others_;
  std::optional<LinearIsland> renewed_;
  Interior interior_;
  std::vector<double> taken_by_others_;  ///< P and Q at each live X-node.
};

}  // namespace

std::optional<LinearIsland> rehearse(const LinearIsland& from, Network network,
                                     std::span<const peer::Tangent* const> others) {
  return Rehearsal(from, std::move(network), others).solve();
}

}  // namespace tieline::solver
