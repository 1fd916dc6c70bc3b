#pragma once

// A lossless code for many boundaries of one area. An owner's outages reach it through few paths, so its X-nodes move
// together. With the rows in an order that starts with some *pivots*, the count x_j of row j is stored as
//
//   e_j = x_j - round(sum of w_ji e_i, over the pivots i before j)
//
// The weights w are the pivoted Cholesky factor of a sample's products, rounded to binary fractions. Every sum is then
// exact in doubles, so any processor decodes the same. See
// journal/decisions/results/storing-the-states-after-outages.md.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/packed.pb.h"
#include "solver/algebra/matrix.hpp"
#include "solver/codec/bit_stream.hpp"

namespace tieline::solver {

/// A column of `counts` is a boundary: whole numbers, and last the slack, which is a float.
class BoundaryPredictor {
 public:
  struct Chunk {
    std::string bytes;
    std::vector<int> left_out;  ///< The columns that are too large for exact sums.
  };

  /// With as many pivots as pay for their weights among `count` boundaries like those of `sample`.
  static center::PackedPredictor fit(Matrix sample, std::size_t count);
  /// Throws std::runtime_error if `packed` is malformed. `rows` does not count the slack.
  BoundaryPredictor(const center::PackedPredictor& packed, int rows);

  [[nodiscard]] Chunk encode(const Matrix& counts) const;
  /// The bit at which each of a chunk's first `columns` begins. It costs as much as reading them.
  [[nodiscard]] std::vector<std::size_t> starts_in(std::string_view chunk, int columns) const;
  /// Nothing for one that was left out.
  [[nodiscard]] std::optional<std::vector<double>> decode(std::string_view chunk, std::size_t start) const;

 private:
  [[nodiscard]] Matrix residuals_of(const Matrix& counts) const;
  /// Reads one column, and gives its slack unless it was left out.
  std::optional<float> read(BitReader& reader, std::vector<std::int64_t>& residuals) const;

  std::vector<int> order_;
  Matrix weights_;  ///< By place in the order, and pivot.
  /// The residuals shrink along the pivots, so they are coded in runs, each with a width of its own.
  std::vector<int> run_ends_;
};

}  // namespace tieline::solver
