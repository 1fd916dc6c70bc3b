#pragma once

// The stored form of the states that batches leave, which are nine tenths of a snapshot's bytes. Nothing is rounded.

#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "solver/codec/boundary_code.hpp"
#include "solver/codec/boundary_predictor.hpp"

namespace tieline::solver {

/// Gathers states that have one island and one grid.
class StateGroupWriter {
 public:
  StateGroupWriter(std::uint32_t island, const std::string& exponents) : island_(island), grid_(exponents) {}

  /// `rest` is the serialised BatchState, without its boundary and exponents.
  void add(std::int64_t rank, std::string_view boundary, std::string_view rest);
  void append(StateGroupWriter more);
  [[nodiscard]] center::PackedStateGroup finish() &&;

 private:
  struct Item {
    std::int64_t rank = 0;
    std::string boundary;
    std::string rest;
  };

  /// Of `count` items, `step` apart.
  [[nodiscard]] Matrix counts_of(int first, int count, int step) const;

  std::uint32_t island_;
  BoundaryGrid grid_;
  std::vector<Item> items_;
};

/// It throws std::runtime_error for a malformed group.
class StateGroup {
 public:
  explicit StateGroup(center::PackedStateGroup packed);

  /// Appends the states of that rank, without their key.
  void find(std::int64_t rank, std::vector<center::OutageState>& found) const;

 private:
  /// Of the state's boundary in its chunk.
  [[nodiscard]] std::size_t start_of(int index) const;

  center::PackedStateGroup packed_;
  BoundaryGrid grid_;
  BoundaryPredictor predictor_;
  std::vector<std::int64_t> ranks_;
  std::vector<std::int64_t> rest_ends_;
  mutable std::mutex mutex_;
  /// Of the chunks that have been read. Whoever reads all states would otherwise decode each sixty times.
  mutable std::vector<std::vector<std::size_t>> starts_;
};

}  // namespace tieline::solver
