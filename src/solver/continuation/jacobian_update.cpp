#include "solver/continuation/jacobian_update.hpp"

#include <cmath>
#include <numeric>
#include <random>
#include <ranges>

#include "solver/area/jacobian.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/constants.hpp"

namespace tieline::solver {
namespace {

using Vectors = UpdateHistory::Vectors;

double length_of(std::span<const double> vector) {
  return std::sqrt(std::transform_reduce(vector.begin(), vector.end(), vector.begin(), 0.0));
}

using Counts = std::vector<double>;

/// Rounded directions are as good as any, but an error in the flows is a false injection.
constexpr int most_direction_count = 63;
constexpr int most_flow_count = 8191;

/// Behind a high impedance, an area that is less stiff than the first sends the directions of that X-node once its
/// Jacobian has changed there by the second part.
constexpr double feeder_stiffness_pu = continuation::weak_surroundings_pu / 2;
constexpr double negligible_on_feeder = 0.01;
/// Where more have changed, it sends those that have changed most.
constexpr std::size_t most_feeder_rows = 16;
/// Beside a nose, even a change of the step by a hundredth can turn the determinant's sign.
constexpr double negligible_in_a_full_update = 1e-3;

/// Gives the unit of the counts.
double add_rounded(std::span<const double> values, int most_count, Counts& counts) {
  const auto size = [](double value) { return std::abs(value); };
  const double unit = size(std::ranges::max(values, {}, size)) / most_count;
  for (const double value : values) {
    counts.push_back(std::isnormal(unit) ? std::nearbyint(value / unit) : 0);
  }
  return unit;
}

Matrix as_rows(const Counts& counts, int size) {
  Matrix rows(static_cast<int>(counts.size()) / size, size);
  std::ranges::copy(counts, rows[0]);
  return rows;
}

/// A common turn of the X-nodes changes no flow, and must not do so through an update.
Matrix without_turns(Matrix directions) {
  for (int index = 0; index < directions.rows(); ++index) {
    double sum = 0;
    for (int row = 0; row < directions.columns(); row += 2) {
      sum += directions[index][row];
    }
    for (int row = 0; row < directions.columns(); row += 2) {
      directions[index][row] -= 2 * sum / directions.columns();
    }
  }
  return directions;
}

/// The largest entry that ties the flows of the X-node at `row` to its own voltage.
double own_block_of(const Matrix& jacobian, int row) {
  return std::max({std::abs(jacobian[row][row]), std::abs(jacobian[row][row + 1]), std::abs(jacobian[row + 1][row]),
                   std::abs(jacobian[row + 1][row + 1])});
}

/// Finds the dominant invariant subspace of Z E by subspace iteration, a block of directions at a time.
class Directions {
 public:
  Directions(const ReducedArea& area, const KnownJacobian& known)
      : size_(known.exact.rows()), known_(known), change_(size_, size_ + 1) {
    std::transform(known.exact[0], known.exact[size_], change_[0], std::negate{});
    area.area().tangent().factors->add_schur_complement(area.area().ties(), change_.view());
    std::vector<double> turn(size_);
    for (int row = 0; row < size_; row += 2) {
      turn[row] = 1;
    }
    extend(found_, {turn}, 0);
  }

  [[nodiscard]] int count() const { return static_cast<int>(found_.size()) - 1; }

  [[nodiscard]] double largest_change() const { return std::abs(change_[stiffest_row()][stiffest_row()]); }

  /// Z takes the surroundings to be far stiffer than those of a feeder, where it would pass over every change.
  void add_changed_feeders(const Interior& area) {
    const Network& network = area.network();
    std::vector<std::pair<double, int>> changed;
    for (int row = 0; row < size_; ++row) {
      const Line& tie = network.lines[network.branch_count + area.ties()[row / 2]];
      const bool is_weak =
          std::abs(tie.y_tt) * continuation::least_path_impedance_pu < 1 || area.packed().impedance.is_high();
      const double stiffness_pu = own_block_of(known_.exact, row / 2 * 2);
      const double part = own_block_of(change_, row / 2 * 2) / stiffness_pu;
      if (is_weak && stiffness_pu < feeder_stiffness_pu && part > negligible_on_feeder) {
        changed.emplace_back(-part, row);
      }
    }
    std::ranges::sort(changed);
    for (const int row : changed | std::views::take(most_feeder_rows) | std::views::values) {
      add_row(row);
    }
    has_feeder_ = count() > 0;
  }

  void add_row(int row) {
    std::vector<double> direction(size_);
    direction[row] = 1;
    add(direction);
  }

  /// A plant that switches changes one direction by far more than the weak surroundings of a nose could hide. The
  /// subspace does not hold that direction, and an update without it can give the determinant the wrong sign.
  void add_largest_change() {
    if (largest_change() > continuation::weak_surroundings_pu) {
      add({change_[stiffest_row()], change_[stiffest_row()] + size_});
    }
  }

  [[nodiscard]] Vectors found() const { return {found_.begin() + 1, found_.end()}; }

  /// Unless the others all but span it.
  void add(const std::vector<double>& direction) { extend(found_, {direction}, 1e-6 * length_of(direction)); }

  /// False once a block has a direction to spare.
  bool add_block() {
    constexpr int block_size = 8;
    constexpr int iterations = 3;
    Vectors block(block_size, std::vector<double>(size_));
    for (std::vector<double>& vector : block) {
      std::ranges::generate(vector, [this] { return std::uniform_real_distribution(-1.0, 1.0)(random_); });
    }
    const std::size_t known = found_.size();
    for (int iteration = 1; iteration <= iterations && !block.empty(); ++iteration) {
      steps_along(block);
      found_.resize(known);
      extend(found_, std::move(block), iteration == 1 ? 1e-12 : continuation::negligible_update);
      block.assign(found_.begin() + static_cast<std::ptrdiff_t>(known), found_.end());
    }
    return block.size() == block_size;
  }

  /// Leaves out those along which the step has changed by no more than that part.
  void prune(double negligible) {
    if (has_feeder_) {
      return;
    }
    const Vectors directions = found();
    Vectors steps = directions;
    if (!steps.empty()) {
      steps_along(steps);
    }
    found_.resize(1);
    for (std::size_t index = 0; index < directions.size(); ++index) {
      if (length_of(steps[index]) > negligible) {
        found_.push_back(directions[index]);
      }
    }
  }

  /// With W the rounded directions, the flows are E V (W^T V)^-1, so that the update is still true along V.
  void write(peer::JacobianUpdate& update) const {
    const Vectors directions = found();
    if (directions.empty()) {
      return;
    }
    Counts counts;
    for (const std::vector<double>& direction : directions) {
      add_rounded(direction, most_direction_count, counts);
    }
    *update.mutable_directions() = round_to(0, counts);
    const Matrix rounded = without_turns(as_rows(std::exchange(counts, {}), size_));
    const Matrix products = flows_along(directions);
    Matrix flows(count(), size_);
    Matrix overlaps(count(), count());
    for (int index = 0; index < count(); ++index) {
      for (int row = 0; row < size_; ++row) {
        flows[index][row] = products[row][index];
      }
      for (int other = 0; other < count(); ++other) {
        overlaps[index][other] =
            std::transform_reduce(rounded[other], rounded[other + 1], directions[index].begin(), 0.0);
      }
    }
    DenseLu(std::move(overlaps)).solve(flows.view());
    for (int index = 0; index < count(); ++index) {
      const double unit = add_rounded({flows[index], flows[index + 1]}, most_flow_count, counts);
      update.add_scales(static_cast<float>(unit));
    }
    *update.mutable_flows() = round_to(0, counts);
  }

 private:
  [[nodiscard]] int stiffest_row() const {
    return std::ranges::max(std::views::iota(0, size_), {}, [this](int row) { return std::abs(change_[row][row]); });
  }

  /// Gram and Schmidt's method. It leaves out the vectors of which no more than `least` is left.
  static void extend(Vectors& basis, Vectors vectors, double least) {
    for (std::vector<double>& vector : vectors) {
      for (const std::vector<double>& unit : basis) {
        const double along = std::transform_reduce(unit.begin(), unit.end(), vector.begin(), 0.0);
        std::ranges::transform(vector, unit, vector.begin(), [along](double a, double b) { return a - along * b; });
      }
      const double length = length_of(vector);
      if (length > least) {
        std::ranges::transform(vector, vector.begin(), [length](double value) { return value / length; });
        basis.push_back(std::move(vector));
      }
    }
  }

  [[nodiscard]] Matrix flows_along(const Vectors& directions) const {
    const int count = static_cast<int>(directions.size());
    Matrix flows(size_, count);
    multiply_add(flows.view(), 1, change_.view().part(0, 0, size_, size_),
                 from_columns(size_, count, directions, std::identity{}).view());
    return flows;
  }

  /// Multiplies them by Z E.
  void steps_along(Vectors& directions) const {
    Matrix steps = flows_along(directions);
    known_.closed().solve(steps.view());
    to_columns(steps, directions, std::identity{});
  }

  int size_;
  bool has_feeder_ = false;
  const KnownJacobian& known_;
  Matrix change_;            ///< E.
  Vectors found_;            ///< Orthonormal, after the common turn.
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): replicas draw the same.
};

/// False if it would cost more than the whole matrix, or miss too much of it.
bool find_update(const ReducedArea& area, const KnownJacobian& known, UpdateHistory& history,
                 peer::JacobianUpdate& update) {
  Directions directions(area, known);
  if (directions.largest_change() > continuation::stiffest_update_pu) {
    return false;
  }
  directions.add_changed_feeders(area.area());
  if (known.exact.rows() <= 2 * continuation::most_x_nodes_of_a_full_update) {
    for (int row = 0; row < known.exact.rows(); ++row) {
      directions.add_row(row);
    }
    directions.prune(negligible_in_a_full_update);
    directions.write(update);
    return true;
  }
  const std::shared_ptr<const BorderedLu>& factors = area.area().tangent().factors;
  if (history.searched == factors->border_mark()) {
    for (const std::vector<double>& direction : history.directions) {
      directions.add(direction);
    }
    directions.add(*history.steps.front());
  } else {
    for (const auto& step : history.steps) {
      directions.add(*step);
    }
    directions.add_largest_change();
    while (directions.add_block()) {
      if (directions.count() > std::max(continuation::affordable_rank, known.exact.rows() / 6)) {
        return false;
      }
    }
  }
  history.searched = factors->border_mark();
  history.directions = directions.found();
  directions.prune(continuation::negligible_along_a_step);
  directions.write(update);
  return true;
}

}  // namespace

LowRank unpack(const peer::JacobianUpdate& update, int size) {
  const std::size_t count = static_cast<std::size_t>(update.scales_size()) * size;
  if (count == 0) {
    return {};
  }
  LowRank change{as_rows(restore(update.flows(), count), size),
                 without_turns(as_rows(restore(update.directions(), count), size))};
  for (int index = 0; index < update.scales_size(); ++index) {
    std::for_each_n(change.flows[index], size, [&](double& flow) { flow *= update.scales(index); });
  }
  return change;
}

void UpdateHistory::note_step(std::span<const double> from, std::vector<double> to) {
  std::ranges::transform(to, from, to.begin(), std::minus{});
  to.resize(to.size() - 2);
  steps.insert(steps.begin(), std::make_shared<const std::vector<double>>(std::move(to)));
  steps.resize(std::min<std::size_t>(steps.size(), continuation::remembered_steps));
}

std::shared_ptr<const KnownJacobian> tell_jacobian(const ReducedArea& area, std::shared_ptr<const KnownJacobian> known,
                                                   UpdateHistory& history, Precision precision,
                                                   peer::PathAnswer& answer) {
  const std::shared_ptr<const BorderedLu>& factors = area.area().tangent().factors;
  if (known && known->border_mark == factors->border_mark()) {
    return known;
  }
  if (known && precision == Precision::rough && !area.area().ties().empty() && known->sent.remainders().empty() &&
      find_update(area, *known, history, *answer.mutable_update())) {
    return known;
  }
  answer.clear_update();
  Matrix jacobian = area.jacobian();
  const int x_count = jacobian.rows() / 2;
  const bool is_rounded = precision == Precision::close || precision == Precision::fine;
  if (known && x_count >= continuation::fewest_x_nodes_to_keep && is_rounded && !has_moved(known->exact, jacobian)) {
    return known;
  }
  peer::Jacobian sent = pack(jacobian);
  if (precision != Precision::exact) {
    sent = precision == Precision::fine ? finely_rounded(sent, x_count) : rounded(sent, x_count);
  }
  return std::make_shared<const KnownJacobian>(std::move(jacobian), std::move(sent), *factors);
}

}  // namespace tieline::solver
