#pragma once

// Opens some ties of a network at one end. Only the center at that end knows of it.
//
// The oracle needs no rule for such a tie: in its network the open end is a bus of its own, with nothing else on it.

#include <cstdint>
#include <vector>

#include "grid/model/model.hpp"
#include "solver/results/report.hpp"

namespace tieline::solver::testing {

/// The numbers of those buses start here.
inline constexpr int first_open_end = 900'000'000;

class OpenTies {
 public:
  OpenTies() = default;
  /// Draws about a quarter of the ties that have charging.
  OpenTies(const grid::Grid& grid, std::uint64_t seed);

  void open_in(PerCenter<grid::Model>& models) const;
  /// `grid` begins with the rows of the one that was drawn from.
  [[nodiscard]] grid::Grid with_open_ends(grid::Grid grid) const;
  /// Gives a report the buses of `with_open_ends`. Each is dark unless the report has its tie draw power.
  void add_open_ends(AreaReport& report, const grid::Grid& grid) const;

 private:
  struct End {
    int branch = 0;
    std::int32_t element = 0;
    bool is_from_end = false;
  };

  std::vector<End> ends_;
};

}  // namespace tieline::solver::testing
