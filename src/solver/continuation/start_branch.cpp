#include "solver/continuation/start_branch.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/spare_threads.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/reversed_modes.hpp"
#include "solver/area/blended_matrices.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/continuation/plan.hpp"

namespace tieline::solver {
namespace {

/// Each costs two solves, and with more the whole test is no dearer.
constexpr std::size_t most_changed_nodes = 48;
/// The other areas hardly feel an outage that changes the stiffness of the owner's X-nodes by less than this part, in
/// every direction.
constexpr double hardly_felt = 0.5;
/// A neighbour's half of a dead tie stays in its equivalent, with its X-node as an open end. That shows a mode wrongly
/// only if it is left with less than this part of its stiffness, as it is when a piece of the neighbour goes dark.
constexpr double least_beside_a_dead_tie = 1e-3;

/// The eigenvalues of R.
struct Ratios {
  std::vector<Complex> turned;  ///< With a negative real part, the least first.
  double least = 1;             ///< In size.
  bool is_felt = false;
  int sign = 1;  ///< Of the determinant.
};

Ratios ratios_of(const Matrix& free, Matrix held) {
  Ratios ratios{.sign = DenseLu(free).sign()};
  for (const Complex each : eigenvalues_of(free)) {
    ratios.least = std::min(ratios.least, std::abs(each));
    if (!(each.real() > 0)) {
      ratios.turned.push_back(std::isnan(each.real()) ? 0 : each);
    }
  }
  std::ranges::sort(ratios.turned, {}, [](Complex each) { return std::pair(each.real(), each.imag()); });
  // What R has beyond that with the X-nodes held is the change of their stiffness.
  Matrix felt = free;
  DenseLu(std::move(held)).solve(felt.view());
  ratios.is_felt =
      !std::ranges::all_of(eigenvalues_of(felt), [](Complex each) { return std::abs(each - 1.0) < hardly_felt; });
  return ratios;
}

/// A mode that only a capacitor has turned hardly depends on the load.
bool is_same_mode(Complex unloaded, Complex loaded) {
  return std::abs(loaded - unloaded) < std::abs(unloaded) / 4;
}

}  // namespace

/// M at one weight. Its unknowns are the nodes' steps and the slack's.
class BaseBranch::Factored {
 public:
  Factored(const Interior& base, double weight, Matrix others)
      : base_(base),
        weight_(weight),
        matrix_(base),
        factors_(matrix_.factors(weight)),
        by_slack_(slack_column(base)),
        halfway_by_slack_(forward(by_slack_)),
        closed_(closed_with(std::move(others))) {}

  [[nodiscard]] const BlendedMatrices& matrix() const { return matrix_; }
  [[nodiscard]] int sign() const { return factors_.sign() * closed_.sign(); }
  [[nodiscard]] int held_sign() const { return factors_.sign(); }

  /// `changed` are the nodes whose rows differ. U has the two rows of each, and the change of the slack's column.
  [[nodiscard]] Ratios ratios_at(const Interior& start, const BlendedMatrices& after,
                                 std::span<const Node> changed) const {
    const std::vector<BlendedMatrices::Row> rows = after.changes_from(matrix_, changed, weight_);
    const int size = 2 * static_cast<int>(changed.size()) + 1;
    std::array<Matrix, 2> ratios{Matrix(size, size), Matrix(size, size)};
    for (int column = 0; column < size; ++column) {
      std::vector<Pair> side(by_slack_.size());
      if (column + 1 < size) {
        (column % 2 == 0 ? side[changed[column / 2]].p : side[changed[column / 2]].q) = 1;
      } else {
        side = change_of_slack_column(start);
      }
      const Steps steps = solve(std::move(side));
      for (const int held : {0, 1}) {
        for (int place = 0; place < std::ssize(rows); ++place) {
          const Pair product = rows[place].times(steps.nodes[held]);
          ratios[held][2 * place][column] = product.p;
          ratios[held][2 * place + 1][column] = product.q;
        }
        ratios[held][column][column] += 1;
      }
      ratios[0][size - 1][column] += steps.slack;
    }
    return ratios_of(ratios[0], std::move(ratios[1]));
  }

 private:
  struct Steps {
    std::array<std::vector<Pair>, 2> nodes;  ///< Of the island, and with the X-nodes and the slack held.
    double slack = 0;
  };

  [[nodiscard]] std::vector<Pair> forward(std::vector<Pair> side) const {
    factors_.forward(side);
    return side;
  }

  [[nodiscard]] std::vector<double> flows_in(std::span<const Pair> halfway) const {
    std::vector<double> flows;
    for (const int tie : base_.ties()) {
      flows.insert(flows.end(), {halfway[first_x_node() + tie].p, halfway[first_x_node() + tie].q});
    }
    return flows;
  }

  [[nodiscard]] GaugedLu closed_with(Matrix others) const {
    // The blends are by the logarithms of the magnitudes.
    const std::vector<double> boundary = base_.boundary();
    for (int row = 0; row < others.rows(); ++row) {
      for (int column = 1; column < others.rows(); column += 2) {
        others[row][column] *= boundary[column];
      }
    }
    add_boundary_jacobian(factors_, base_.ties(), flows_in(halfway_by_slack_), others.view());
    BoundaryPart whole{std::vector<int>(base_.ties().size()), std::move(others)};
    std::iota(whole.x_nodes.begin(), whole.x_nodes.end(), 0);
    return GaugedLu(std::move(whole));
  }

  [[nodiscard]] std::vector<Pair> change_of_slack_column(const Interior& start) const {
    std::vector<Pair> change = slack_column(start);
    for (Node bus = 0; bus < first_x_node(); ++bus) {
      change[bus].p = start.network().energised[bus] != 0 ? change[bus].p - by_slack_[bus].p : 0;
    }
    return change;
  }

  [[nodiscard]] Steps solve(std::vector<Pair> side) const {
    factors_.forward(side);
    const std::vector<double> flows = flows_in(side);
    Matrix boundary(static_cast<int>(flows.size()) + 1, 1);
    std::ranges::copy(flows, boundary[0]);
    closed_.solve(boundary);
    std::fill(side.begin() + first_x_node(), side.end(), Pair{});
    Steps steps{{side, std::move(side)}, boundary[boundary.rows() - 1][0]};
    for (Node bus = 0; bus < first_x_node(); ++bus) {
      steps.nodes[0][bus].p -= steps.slack * halfway_by_slack_[bus].p;
      steps.nodes[0][bus].q -= steps.slack * halfway_by_slack_[bus].q;
    }
    for (int place = 0; const int tie : base_.ties()) {
      steps.nodes[0][first_x_node() + tie] = {boundary[place][0], boundary[place + 1][0]};
      place += 2;
    }
    factors_.solve(Triangle::upper, std::array{steps.nodes[0].data(), steps.nodes[1].data()});
    return steps;
  }

  [[nodiscard]] Node first_x_node() const { return base_.network().bus_count(); }

  const Interior& base_;
  double weight_;
  BlendedMatrices matrix_;
  BorderedLu factors_;
  std::vector<Pair> by_slack_;
  std::vector<Pair> halfway_by_slack_;  ///< After the forward solve.
  GaugedLu closed_;
};

BaseBranch::BaseBranch(std::function<Interior()> base, std::shared_ptr<const Reduction> others)
    : make_base_(std::move(base)), others_(std::move(others)) {}

BaseBranch::~BaseBranch() = default;

const Interior& BaseBranch::factored_base() const {
  std::call_once(once_, [&] {
    base_ = make_base_();
    for_each_index(
        2,
        [this](int weight) {
          factored_[weight] = std::make_unique<const Factored>(*base_, weight, others_->equivalent().jacobian);
        },
        !has_cheap_factors(base_->network()));
  });
  return base_.value();
}

bool BaseBranch::is_below_own_nose(const Linearisation& root) const {
  const Interior& area = root.at.area.value();
  if (area.ties().empty()) {
    return false;
  }
  const Interior& base = factored_base();
  const auto& [unloaded, loaded] = factored_;
  if (area.ties().size() != base.ties().size() || unloaded->held_sign() != loaded->held_sign() ||
      root.sign * area.problem().base_sign == others_->sign() * loaded->sign()) {
    return false;
  }
  std::vector<double> move = area.boundary();
  std::ranges::transform(move, base.boundary(), move.begin(), std::minus{});
  return spread_of(move) <= unfelt_move_pu && std::ranges::all_of(std::array{0, 1}, [&](int weight) {
           const Factored here(area, weight, others_->equivalent().jacobian);
           const int turn = weight == 0 ? 1 : -1;
           return here.held_sign() == turn * factored_[weight]->held_sign() &&
                  here.sign() == turn * factored_[weight]->sign();
         });
}

StartBranch BaseBranch::of_start(const Linearisation& start) const {
  const Interior& area = start.at.area.value();
  if (area.ties().empty()) {
    return StartBranch::unknown;
  }
  const bool is_dear = !has_cheap_factors(area.network());
  const Interior& base = factored_base();
  const BlendedMatrices after(area);
  const std::vector<Node> changed = after.nodes_changed_from(factored_[1]->matrix());
  if (changed.size() > most_changed_nodes) {
    return StartBranch::unknown;
  }
  std::array<Ratios, 2> ratios;
  for_each_index(2, [&](int weight) { ratios[weight] = factored_[weight]->ratios_at(area, after, changed); }, is_dear);
  const auto& [unloaded, loaded] = ratios;
  const bool has_lost_ties = area.ties().size() < base.ties().size();
  if (start.sign * area.problem().base_sign != others_->sign() * factored_[1]->sign() * loaded.sign) {
    return StartBranch::unknown;
  }
  if (unloaded.turned.empty() && loaded.sign < 0 && !unloaded.is_felt && !loaded.is_felt && !has_lost_ties) {
    return StartBranch::lower;
  }
  if (!std::ranges::equal(unloaded.turned, loaded.turned, is_same_mode) ||
      (has_lost_ties && loaded.least < least_beside_a_dead_tie)) {
    return StartBranch::unknown;
  }
  if (!loaded.is_felt && !has_lost_ties) {
    return StartBranch::upper;
  }
  // The other areas' load, which stands in both, may be what has turned it.
  return loaded.turned.empty() ? StartBranch::upper_unless_opposed : StartBranch::unknown;
}

}  // namespace tieline::solver
