#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

namespace tieline::synth {

/// The standard fixes the engine's output but not the distributions', so those are written here, in plain arithmetic.
/// Draw at most once in an expression: compilers differ in the order in which they evaluate operands.
class Random {
 public:
  Random(std::uint64_t seed, std::uint32_t stream) {
    std::seed_seq words{static_cast<std::uint32_t>(seed), static_cast<std::uint32_t>(seed >> 32), stream};
    engine_.seed(words);
  }

  /// Strictly between 0 and 1.
  double unit() { return (static_cast<double>(engine_() >> 12) + 0.5) * 0x1p-52; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  bool chance(double probability) { return unit() < probability; }
  int below(std::size_t count) { return static_cast<int>(engine_() % count); }

  /// Mean 1, with many small values and a few large ones, as the sizes of loads and plants have.
  double skewed() {
    const double u = unit();
    return 0.3 + 0.8 * u + 2.7 * (u * u * u * u) * (u * u * u * u);
  }

  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

  /// 0 to `count` - 1, shuffled.
  std::vector<int> permutation(std::size_t count) {
    std::vector<int> order(count);
    std::iota(order.begin(), order.end(), 0);
    shuffle(order);
    return order;
  }

 private:
  std::mt19937_64 engine_;
};

/// Rounds to a whole number of 1 / `steps_per_unit`, so that files are short and the last bits of libm don't show.
inline double rounded(double value, double steps_per_unit) {
  return std::round(value * steps_per_unit) / steps_per_unit + 0.0;  // Adding zero turns -0 into 0.
}

/// The positions of `keys`, largest key first. Equal keys keep their order.
inline std::vector<int> largest_first(const std::vector<double>& keys) {
  std::vector<int> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, [&](int a, int b) { return keys[a] > keys[b]; });
  return order;
}

}  // namespace tieline::synth
