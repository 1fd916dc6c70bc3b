#include "solver/batch/linear_model.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "solver/batch/constants.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// Those of the positions, and of their ancestors, that lie before the trunk. They come in descending order.
std::vector<int> twigs_of(const SolveOrder& solves, std::span<const int> positions) {
  std::vector<int> twigs;
  std::vector<bool> is_listed(solves.trunk_start);
  for (const int position : positions) {
    for (int bus = position; bus >= 0 && bus < solves.trunk_start && !is_listed[bus]; bus = solves.parents[bus]) {
      is_listed[bus] = true;
      twigs.push_back(bus);
    }
  }
  std::ranges::sort(twigs, std::greater{});
  return twigs;
}

}  // namespace

LinearModel::LinearModel(const Tables& tables, std::span<const int> live_ties, const Surroundings* surroundings,
                         std::vector<int> watched)
    : tables_(tables), live_ties_(live_ties), surroundings_(surroundings), watched_(std::move(watched)) {
  if (const auto reference = tables.base.reference; reference && live_ties.empty()) {
    watched_.push_back(tables.solves.position_of[*reference]);
  }
  sort_unique(watched_);
  probed_twigs_ = twigs_of(tables.solves, watched_);
  contrary_twigs_ = twigs_of(tables.solves, tables.contrary_lines.ends());
}

void LinearModel::add_step(std::span<const Side> sides, LinearLanes& linear) const {
  if (!sides.empty()) {
    kernels_for(linear.width).spread(tables_, sides, linear);
  }
  if (surroundings_ != nullptr && surroundings_->slack_by_turn) {
    const PerLane<double> turns = reference_turns(linear);
    for (int lane = 0; lane < linear.width; ++lane) {
      linear.steps(tables_.node_count, 0, lane) += static_cast<float>(*surroundings_->slack_by_turn * turns[lane]);
    }
  } else if (surroundings_ != nullptr) {
    const int rows = 2 * static_cast<int>(live_ties_.size());
    LaneArray<float, 1> reduced(rows, linear.width);
    LaneArray<float, 1> steps(rows + 1, linear.width);
    for (int row = 0; row < rows; ++row) {
      std::copy_n(&linear.halfway(position_of(row), row % 2, 0), linear.width, &reduced(row, 0, 0));
    }
    kernels_for(linear.width)
        .multiply({surroundings_->single_closed[0], surroundings_->single_closed[rows + 1]}, reduced, steps);
    for (int row = 0; row <= rows; ++row) {
      float* sum = &linear.steps(position_of(row), row % 2, 0);
      std::transform(sum, sum + linear.width, steps.row(row), sum, std::plus{});
    }
  }
  linear.halfway.clear_from(tables_.bus_count);
}

void LinearModel::unfold_probed(LinearLanes& linear) const {
  const Kernels& kernels = kernels_for(linear.width);
  kernels.backward(tables_, tables_.solves.trunk_start, tables_.bus_count, linear);
  for (const int bus : probed_twigs_) {
    kernels.backward(tables_, bus, bus + 1, linear);
  }
}

void LinearModel::probe(const Voltages* from, LinearLanes& linear) const {
  unfold_probed(linear);
  kernels_for(linear.width).predict(tables_, from, linear);
}

PerLane<double> LinearModel::reference_turns(LinearLanes& linear) const {
  unfold_probed(linear);
  PerLane<double> turns{};
  std::copy_n(linear.steps.row(tables_.solves.position_of[tables_.base.reference.value()]), linear.width,
              turns.begin());
  return turns;
}

std::vector<const float*> LinearModel::responses(std::span<const Row> rows) const {
  std::unique_lock lock(mutex_);
  std::vector<Row> missing;
  std::ranges::copy_if(rows, std::back_inserter(missing), [this](Row row) { return !responses_.contains(row); });
  lock.unlock();

  sort_unique(missing);
  for_each_group(tables_, std::span<const Row>(missing), [this](std::span<const Row> group) { compute(group); });

  lock.lock();
  std::vector<const float*> found;
  found.reserve(rows.size());
  for (const Row row : rows) {
    found.push_back(responses_.at(row));
  }
  return found;
}

const float* LinearModel::lanes_at(const LinearLanes& linear, int place) const {
  const int beyond = place - static_cast<int>(tables_.lowest.size());
  return beyond < 0 ? linear.outputs.row(place) : linear.steps.row(watched_[beyond / 2]) + beyond % 2 * linear.width;
}

const SingleMatrix& LinearModel::boundary_responses() const {
  std::call_once(boundary_once_, [this] {
    const int rows = 2 * static_cast<int>(live_ties_.size()) + 1;
    boundary_responses_ = SingleMatrix(probed_size(), rows);
    LinearLanes linear(tables_, most_lanes);
    for (int first = 0; first < rows; first += most_lanes) {
      const int count = std::min(most_lanes, rows - first);
      linear.clear(tables_);
      for (int lane = 0; lane < count; ++lane) {
        linear.steps(position_of(first + lane), (first + lane) % 2, lane) = 1;
      }
      probe(nullptr, linear);
      for (int place = 0; place < boundary_responses_.rows(); ++place) {
        std::copy_n(lanes_at(linear, place), count, boundary_responses_[place] + first);
      }
    }
  });
  return boundary_responses_;
}

void LinearModel::compute(std::span<const Row> rows) const {
  LinearLanes linear(tables_, width_for(rows.size()));
  linear.clear(tables_);
  linear.leaves_out_x_nodes = surroundings_ == nullptr;
  std::vector<Side> sides;
  sides.reserve(rows.size());
  for (int lane = 0; lane < std::ssize(rows); ++lane) {
    sides.push_back(side_of(rows[lane], lane, 1));
  }
  add_step(sides, linear);
  probe(nullptr, linear);
  for (const int bus : contrary_twigs_) {
    kernels_for(linear.width).backward(tables_, bus, bus + 1, linear);
  }
  const LaneArray<float, 1> across = tables_.contrary_lines.measure(linear);

  const int size = static_cast<int>(response_size());
  LaneArray<float, 1> block((static_cast<int>(rows.size()) + 3) / 4 * 4, (size + 3) / 4 * 4);
  const auto lanes_of = [&](int place) {
    return place < probed_size() ? lanes_at(linear, place) : across.row(place - probed_size());
  };
  transpose([&](int place) { return lanes_of(std::min(place, size - 1)); }, block);
  const std::scoped_lock lock(mutex_);
  for (int lane = 0; lane < std::ssize(rows); ++lane) {
    responses_.try_emplace(rows[lane], block.row(lane));
  }
  blocks_.push_back(std::move(block));
}

int LinearModel::place_of(int position) const {
  const auto found = std::ranges::lower_bound(watched_, position);
  check(found != watched_.end() && *found == position, "the ends of a lost line are watched");
  return static_cast<int>(tables_.lowest.size() + 2 * (found - watched_.begin()));
}

Side LinearModel::side_of(Row row, int lane, float units) const {
  const int position = raw(row) / 2;
  const int part = raw(row) % 2;
  return {position, part, lane, part == 0 ? units : units * tables_.q_side_of_unit(position)};
}

}  // namespace tieline::solver
