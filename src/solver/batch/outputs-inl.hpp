// The plants' outputs in one lane, a run of plants at a time; see Kernels. Highway includes this file once for each
// instruction set.

#if defined(TIELINE_SOLVER_LANES_OUTPUTS_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_OUTPUTS_INL_HPP
#undef TIELINE_SOLVER_LANES_OUTPUTS_INL_HPP
#else
#define TIELINE_SOLVER_LANES_OUTPUTS_INL_HPP
#endif

#include <algorithm>
#include <bit>
#include <cmath>

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

class Outputs {
  using Run = Pack<float, most_lanes>;

 public:
  static void superpose(const Tables& tables, const float* start, std::span<const float* const> columns,
                        std::span<const float> weights, float margin, float* outputs, std::vector<int>& outside) {
    const int size = static_cast<int>(tables.lowest.size());
    std::copy_n(start, size, outputs);
    add_columns<false>(columns, weights.data(), size, outputs);
    for (int first = 0; first < size; first += most_lanes) {
      list(first, beyond(tables, first, Run::load(outputs + first)).lanes_above(Run::all(margin)), outside);
    }
  }

  // One pass bounds how far any corner takes each plant from its straight line, and that clears nearly all runs.
  static std::vector<int> find_past_limits(const Tables& tables, const CornerOutputs& corners, float margin) {
    constexpr float rounding = 1.001F;
    const int size = static_cast<int>(tables.lowest.size());
    const std::size_t count = corners.shares.size();
    std::vector<float> largest(corners.columns.size());
    for (std::size_t column = 0; column < largest.size(); ++column) {
      const auto [least, most] = std::ranges::minmax(corners.offsets.subspan(column * count, count));
      largest[column] = rounding * std::max(-least, most);
    }
    std::vector<float> reaches(size);
    add_columns<true>(corners.columns, largest.data(), size, reaches.data());
    std::vector<unsigned> known(size / most_lanes);
    for (const int plant : corners.known) {
      known[plant / most_lanes] |= 1U << static_cast<unsigned>(plant % most_lanes);
    }
    const float first_share = corners.shares.front();
    const float last_share = std::ranges::max(corners.shares);
    std::vector<int> outside;
    for (int first = 0; first < size; first += most_lanes) {
      const Run base = Run::load(&tables.base_outputs[first]);
      const Run change = Run::load(&corners.changes[first]);
      const Run straight =
          beyond(tables, first, base + change * first_share).max(beyond(tables, first, base + change * last_share));
      const unsigned wanted = ~known[first / most_lanes];
      if (((straight + Run::load(&reaches[first])).lanes_above(Run::all(margin / 2)) & wanted) != 0) {
        list(first, furthest(tables, corners, first).lanes_above(Run::all(margin)) & wanted, outside);
      }
    }
    return outside;
  }

 private:
  HWY_INLINE static Run beyond(const Tables& tables, int first, const Run& outputs) {
    return (outputs - Run::load(&tables.highest[first])).max(Run::load(&tables.lowest[first]) - outputs);
  }

  HWY_INLINE static void list(int first, unsigned plants, std::vector<int>& outside) {
    for (; plants != 0; plants &= plants - 1) {
      outside.push_back(first + std::countr_zero(plants));
    }
  }

  /// The columns are long and lie apart, so a few at a time are read from end to end.
  template <bool BySize, int Together = 4>
  HWY_INLINE static void add_columns(std::span<const float* const> columns, const float* weights, int size,
                                     float* sums) {
    for (; columns.size() >= Together; columns = columns.subspan(Together), weights += Together) {
      std::array<const float*, Together> some{};
      std::array<float, Together> factors{};
      std::copy_n(columns.begin(), Together, some.begin());
      std::copy_n(weights, Together, factors.begin());
      for (int first = 0; first < size; first += most_lanes) {
        Run sum = Run::load(sums + first);
#pragma GCC unroll 4
        for (int index = 0; index < Together; ++index) {
          const Run run = Run::load(some[index] + first);
          sum = sum + (BySize ? run.abs() : run) * factors[index];
        }
        sum.store(sums + first);
      }
    }
    if constexpr (Together > 1) {
      add_columns<BySize, Together / 2>(columns, weights, size, sums);
    }
  }

  /// The most by which a run of plants passes its bounds at any corner.
  HWY_INLINE static Run furthest(const Tables& tables, const CornerOutputs& corners, int first) {
    constexpr int together = Run::is_one_vector ? CornerOutputs::together : 2;
    Run most = Run::all(0);
    for (std::size_t corner = 0; corner < corners.shares.size(); corner += together) {
      Run sums[together];
#pragma GCC unroll 8
      for (int index = 0; index < together; ++index) {
        sums[index] = Run::load(&tables.base_outputs[first]) +
                      Run::load(&corners.changes[first]) * corners.shares[corner + index];
      }
      for (std::size_t column = 0; column < corners.columns.size(); ++column) {
        const Run run = Run::load(corners.columns[column] + first);
        const float* offsets = &corners.offsets[column * corners.shares.size() + corner];
#pragma GCC unroll 8
        for (int index = 0; index < together; ++index) {
          sums[index] = sums[index] + run * offsets[index];
        }
      }
#pragma GCC unroll 8
      for (const Run& sum : sums) {
        most = most.max(beyond(tables, first, sum));
      }
    }
    return most;
  }
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
