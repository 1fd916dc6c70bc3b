#include "solver/lanes/linear_model.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

template <typename Value>
void sort_unique(std::vector<Value>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

LinearModel::LinearModel(const Tables& tables, std::span<const int> live_ties, const Surroundings* surroundings,
                         std::vector<int> watched)
    : tables_(tables), live_ties_(live_ties), surroundings_(surroundings), watched_(std::move(watched)) {
  sort_unique(watched_);
}

void LinearModel::solve(LinearLanes& linear, const Matrix& boundary, bool no_sides) const {
  const Kernels& kernels = kernels_for(linear.width);
  const int rows = 2 * static_cast<int>(live_ties_.size());
  const auto lanes_at = [&](int row) { return &linear.steps(tables_.bus_count + live_ties_[row / 2], row % 2, 0); };
  if (no_sides) {
    linear.steps.fill(0);
  } else {
    kernels.forward(tables_, linear);
  }

  Matrix solved;
  if (surroundings_ != nullptr) {
    solved = Matrix(rows + 1, linear.width);
    for (int row = 0; row < rows; ++row) {
      std::copy_n(lanes_at(row), linear.width, solved[row]);
    }
    surroundings_->closed.solve(solved);
  }
  const Matrix& steps = surroundings_ != nullptr ? solved : boundary;
  for (int row = 0; row < rows; ++row) {
    std::copy_n(steps[row], linear.width, lanes_at(row));
  }
  std::copy_n(steps[rows], linear.width, linear.slack_steps.begin());
  kernels.backward(tables_, linear);
}

std::vector<const float*> LinearModel::responses(std::span<const Row> rows) const {
  std::unique_lock lock(mutex_);
  std::vector<Row> missing;
  std::ranges::copy_if(rows, std::back_inserter(missing), [this](Row row) { return !responses_.contains(row); });
  lock.unlock();

  sort_unique(missing);
  for (std::size_t first = 0; first < missing.size(); first += most_lanes) {
    compute(std::span(missing).subspan(first, std::min<std::size_t>(most_lanes, missing.size() - first)));
  }

  lock.lock();
  std::vector<const float*> found;
  found.reserve(rows.size());
  for (const Row row : rows) {
    found.push_back(responses_.at(row).data());
  }
  return found;
}

void LinearModel::compute(std::span<const Row> rows) const {
  LinearLanes linear(tables_, width_for(rows.size()));
  linear.sides.fill(0);
  for (int lane = 0; lane < std::ssize(rows); ++lane) {
    linear.sides(raw(rows[lane]) / 2, raw(rows[lane]) % 2, lane) = unit_side(rows[lane]);
  }
  solve(linear, Matrix(2 * static_cast<int>(live_ties_.size()) + 1, linear.width));
  kernels_for(linear.width).predict(tables_, nullptr, linear);

  const std::size_t first_watched = tables_.lowest.size();
  for (int lane = 0; lane < std::ssize(rows); ++lane) {
    std::vector<float> response(response_size());
    for (int plant = 0; plant < std::ssize(tables_.regulators); ++plant) {
      response[plant] = linear.outputs(plant, 0, lane);
    }
    for (int place = 0; place < 2 * std::ssize(watched_); ++place) {
      response[first_watched + place] = linear.steps(watched_[place / 2], place % 2, lane);
    }
    const std::lock_guard lock(mutex_);
    responses_.try_emplace(rows[lane], std::move(response));
  }
}

int LinearModel::place_of(int position) const {
  const auto found = std::ranges::lower_bound(watched_, position);
  check(found != watched_.end() && *found == position, "the ends of a lost line are watched");
  return static_cast<int>(tables_.lowest.size() + 2 * (found - watched_.begin()));
}

float LinearModel::unit_side(Row row) const {
  const int plant = tables_.equations[raw(row) / 2].plant;
  const bool holds = raw(row) % 2 == 1 && plant >= 0 && tables_.regulators[plant].mode == Mode::holding;
  return holds ? static_cast<float>(1 / tables_.regulators[plant].stiffness) : 1;
}

}  // namespace tieline::solver
