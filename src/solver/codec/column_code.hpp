#pragma once

// The runs of bit_stream.hpp, for many columns side by side in SIMD lanes. Each column has a string of its own: a
// float, and then two runs of the same length.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "solver/algebra/lane_array.hpp"

namespace tieline::solver {

/// What the strings hold.
class ColumnCounts {
 public:
  /// The counts are whole numbers under this in size.
  static constexpr double limit = 0x1p50;

  /// The caller sets every count.
  ColumnCounts(int run_length, int columns);

  [[nodiscard]] int run_length() const { return counts_.rows() / 2; }
  [[nodiscard]] int columns() const { return static_cast<int>(heads.size()); }
  [[nodiscard]] std::ptrdiff_t stride() const { return counts_.width(); }
  /// A row of one run. It goes on to a whole vector.
  double* row(int run, int index) { return &counts_(run * run_length() + index, 0, 0); }
  [[nodiscard]] const double* row(int run, int index) const { return counts_.row(run * run_length() + index); }

  std::vector<float> heads;

 private:
  LaneArray<double, 1> counts_;
};

/// The strings, one after the other.
struct PackedColumns {
  std::string bytes;
  std::vector<std::uint32_t> sizes;

  [[nodiscard]] std::vector<std::size_t> starts() const;
};

PackedColumns pack_columns(const ColumnCounts& counts);
ColumnCounts unpack_columns(std::string_view bytes, std::span<const std::uint32_t> sizes, int run_length);

}  // namespace tieline::solver
