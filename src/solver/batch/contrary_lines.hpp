#pragma once

// Across an inductive line, reactive power flows from the higher voltage to the lower, wherever the voltages stand. A
// line is *contrary* if it is a series capacitor, or mostly a resistance. Plants can work against each other across
// one, and how they do so at the base voltages says little of the rest of an outage's curve.
//
// Let the inputs x of some plants take a step d across each line. Their form x^T K x of area/plant_response.hpp is then
// about the sum of |y| |d|^2 over the inductive lines, and what the contrary ones add to it lies within E, that sum
// over them. So E against K measures how near they are to those plants, however many other lines the area has.

#include <span>
#include <vector>

#include "solver/algebra/lane_array.hpp"
#include "solver/area/network.hpp"
#include "solver/batch/schedule.hpp"

namespace tieline::solver {

struct LinearLanes;

/// Beyond the rounding of a shift, which a line with no reactance may have.
bool is_capacitive(const Line& line);

class ContraryLines {
 public:
  /// One line adds `weight` times the steps at `from`, less those at `to`, to this row and the next.
  struct Entry {
    int from = 0;
    int to = 0;
    int row = 0;
    float weight = 0;
    int line = 0;
  };

  ContraryLines(const SolveOrder& solves, const Network& network);

  /// The rows of `measure`.
  [[nodiscard]] int rows() const { return rows_; }
  /// The first so many are those of the capacitors.
  [[nodiscard]] int capacitor_rows() const { return capacitor_rows_; }
  /// Null unless that line is contrary.
  [[nodiscard]] const Entry* entry_of(int line) const;
  /// The positions whose steps it reads.
  [[nodiscard]] std::vector<int> ends() const;
  /// In each lane, the squares of the rows add up to E. Among many lines, some that lie far apart share their rows,
  /// each with a sign of its own. Unlike a sample, that misses none.
  [[nodiscard]] LaneArray<float, 1> measure(const LinearLanes& linear) const;

 private:
  void add(const SolveOrder& solves, const Network& network, bool (*counts)(const Line&));

  std::vector<Entry> entries_;  ///< In order of line.
  int rows_ = 0;
  int capacitor_rows_ = 0;
};

}  // namespace tieline::solver
