#pragma once

#include <hwy/aligned_allocator.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tieline::solver {

inline constexpr int most_lanes = 16;
/// The last few outages of a batch run in a narrow group, which costs less.
inline constexpr int fewest_lanes = 8;

template <typename Value>
using PerLane = std::array<Value, most_lanes>;

/// For each row, `Parts` values in each lane. It starts undefined.
template <typename Value, int Parts>
class LaneArray {
 public:
  LaneArray(int rows, int width)
      : width_(width),
        size_(static_cast<std::size_t>(rows) * Parts * width),
        values_(hwy::AllocateAligned<Value>(size_ + 1, take, give_back, nullptr)) {}

  [[nodiscard]] int width() const { return width_; }
  [[nodiscard]] int rows() const { return static_cast<int>(size_ / (Parts * width_)); }
  Value* data() { return values_.get(); }
  [[nodiscard]] const Value* data() const { return values_.get(); }
  Value& operator()(int row, int part, int lane) { return values_[(row * Parts + part) * width_ + lane]; }
  Value operator()(int row, int part, int lane) const { return values_[(row * Parts + part) * width_ + lane]; }
  void fill(Value value) { std::fill_n(data(), size_, value); }
  void clear(int first, int end) { std::fill(data() + first * Parts * width_, data() + end * Parts * width_, Value{}); }
  void clear_from(int row) { clear(row, rows()); }
  [[nodiscard]] const Value* row(int row) const { return data() + row * Parts * width_; }

  /// Copies each lane from some lane of another array. Those may all have fewer rows.
  void gather(const PerLane<std::pair<const LaneArray*, int>>& sources) {
    PerLane<const Value*> from{};
    PerLane<int> strides{};
    for (int lane = 0; lane < width_; ++lane) {
      from[lane] = sources[lane].first->data() + sources[lane].second;
      strides[lane] = sources[lane].first->width_;
    }
    for (std::size_t row = 0; row < sources[0].first->size_ / strides[0]; row += Parts) {
      for (int lane = 0; lane < width_; ++lane) {
#pragma GCC unroll 2
        for (int part = 0; part < Parts; ++part) {
          values_[(row + part) * width_ + lane] = from[lane][(row + part) * strides[lane]];
        }
      }
    }
  }

 private:
  // Highway's default is malloc, which would be a second heap beside the program's own.
  static void* take(void* /*opaque*/, std::size_t bytes) { return operator new(bytes); }
  static void give_back(void* /*opaque*/, void* block) { operator delete(block); }

  int width_;
  std::size_t size_;
  hwy::AlignedFreeUniquePtr<Value[]> values_;
};

/// `row_at` gives what becomes a column of `to`. Both of its sizes are multiples of four.
void transpose(const auto& row_at, LaneArray<float, 1>& to) {
  using Four = float __attribute__((vector_size(4 * sizeof(float)), may_alias));
  const int lanes = to.width() > 0 ? to.rows() : 0;
  for (int row = 0; row < to.width(); row += 4) {
    const std::array from{row_at(row), row_at(row + 1), row_at(row + 2), row_at(row + 3)};
    for (int lane = 0; lane < lanes; lane += 4) {
      const auto in = [&](int below) { return *reinterpret_cast<const Four*>(from[below] + lane); };
      const Four block[4]{in(0), in(1), in(2), in(3)};
#pragma GCC unroll 4
      for (int at = 0; at < 4; ++at) {
        *reinterpret_cast<Four*>(&to(lane + at, 0, row)) = Four{block[0][at], block[1][at], block[2][at], block[3][at]};
      }
    }
  }
}

}  // namespace tieline::solver
