#include "solver/results/state_groups.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "base/spare_threads.hpp"
#include "grid/stored/packed_numbers.hpp"

namespace tieline::solver {
namespace {

/// Part of the stored form. An odd number of cache lines, so that a column's rows do not share a few sets of the cache.
constexpr int chunk_size = 120;
constexpr int most_sampled = 1000;

void require_sound(bool holds) {
  if (!holds) {
    throw std::runtime_error("a stored group of states is malformed");
  }
}

std::vector<std::int64_t> running_sums(const center::PackedIntegers& packed) {
  std::vector<std::int64_t> values = grid::unpack(packed);
  require_sound(std::ranges::all_of(values, [](std::int64_t value) { return std::in_range<std::uint32_t>(value); }));
  std::partial_sum(values.begin(), values.end(), values.begin());
  return values;
}

}  // namespace

void StateGroupWriter::add(std::int64_t rank, std::string_view boundary, std::string_view rest) {
  items_.push_back({rank, std::string(boundary), std::string(rest)});
}

void StateGroupWriter::append(StateGroupWriter more) {
  std::ranges::move(more.items_, std::back_inserter(items_));
}

Matrix StateGroupWriter::counts_of(int first, int count, int step) const {
  PackedColumns columns;
  for (int index = 0; index < count; ++index) {
    const std::string& boundary = items_[first + index * step].boundary;
    columns.bytes += boundary;
    columns.sizes.push_back(boundary.size());
  }
  Matrix counts = grid_.unpack_each(columns.bytes, columns.sizes);
  for (int row = 0; row + 1 < counts.rows(); ++row) {
    std::for_each(counts[row], counts[row + 1],
                  [per_unit = std::ldexp(1, grid_.exponents()[row / 2])](double& value) { value *= per_unit; });
  }
  return counts;
}

center::PackedStateGroup StateGroupWriter::finish() && {
  std::ranges::stable_sort(items_, {}, &Item::rank);
  const int count = static_cast<int>(items_.size());
  const int sampled = std::min(count, most_sampled);
  center::PackedStateGroup packed;
  packed.set_island(island_);
  packed.set_exponents(grid_.exponents());
  *packed.mutable_predictor() = BoundaryPredictor::fit(counts_of(0, sampled, count / sampled), count);
  const BoundaryPredictor predictor(packed.predictor(), 2 * static_cast<int>(grid_.exponents().size()));
  std::vector<std::string> chunks((count + chunk_size - 1) / chunk_size);
  const auto encode = [&](int index) {
    const int first = index * chunk_size;
    BoundaryPredictor::Chunk chunk = predictor.encode(counts_of(first, std::min(chunk_size, count - first), 1));
    chunks[index] = std::move(chunk.bytes);
    for (const int column : chunk.left_out) {
      center::BatchState plain;
      plain.set_boundary(items_[first + column].boundary);
      plain.AppendToString(&items_[first + column].rest);
    }
  };
  for_each_index(static_cast<int>(chunks.size()), encode, count > most_sampled);
  packed.mutable_boundaries()->Add(std::move_iterator(chunks.begin()), std::move_iterator(chunks.end()));
  std::vector<std::int64_t> rank_steps;
  std::vector<std::int64_t> rest_sizes;
  for (std::int64_t previous = 0; const Item& item : std::exchange(items_, {})) {
    rank_steps.push_back(item.rank - std::exchange(previous, item.rank));
    rest_sizes.push_back(std::ssize(item.rest));
    packed.mutable_rests()->append(item.rest);
  }
  *packed.mutable_rank_steps() = grid::pack_integers(rank_steps);
  *packed.mutable_rest_sizes() = grid::pack_integers(rest_sizes);
  return packed;
}

StateGroup::StateGroup(center::PackedStateGroup packed)
    : packed_(std::move(packed)),
      grid_(packed_.exponents()),
      predictor_(packed_.predictor(), 2 * static_cast<int>(packed_.exponents().size())),
      ranks_(running_sums(packed_.rank_steps())),
      rest_ends_(running_sums(packed_.rest_sizes())),
      starts_(packed_.boundaries_size()) {
  require_sound(!ranks_.empty() && rest_ends_.size() == ranks_.size() &&
                rest_ends_.back() == std::ssize(packed_.rests()) &&
                packed_.boundaries_size() == (std::ssize(ranks_) + chunk_size - 1) / chunk_size);
}

std::size_t StateGroup::start_of(int index) const {
  const int chunk = index / chunk_size;
  const std::scoped_lock lock(mutex_);
  if (starts_[chunk].empty()) {
    const int left = static_cast<int>(ranks_.size()) - chunk * chunk_size;
    starts_[chunk] = predictor_.starts_in(packed_.boundaries(chunk), std::min(left, chunk_size));
  }
  return starts_[chunk][index % chunk_size];
}

void StateGroup::find(std::int64_t rank, std::vector<center::OutageState>& found) const {
  for (const std::int64_t& match : std::ranges::equal_range(ranks_, rank)) {
    const int index = static_cast<int>(&match - ranks_.data());
    found.emplace_back().set_island(packed_.island());
    center::BatchState& state = *found.back().mutable_batch();
    const std::int64_t start = index == 0 ? 0 : rest_ends_[index - 1];
    require_sound(state.ParseFromArray(packed_.rests().data() + start, static_cast<int>(rest_ends_[index] - start)));
    state.set_exponents(packed_.exponents());
    if (auto boundary = predictor_.decode(packed_.boundaries(index / chunk_size), start_of(index))) {
      for (std::size_t row = 0; row + 1 < boundary->size(); ++row) {
        (*boundary)[row] = std::ldexp((*boundary)[row], -packed_.exponents()[row / 2]);
      }
      state.set_boundary(grid_.pack(*boundary));
    }
  }
}

}  // namespace tieline::solver
