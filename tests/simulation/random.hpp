#pragma once

#include <cstdint>
#include <random>

#include "base/ports.hpp"

namespace tieline::simulation {

/// Draws from the engine directly: the standard fixes its output, but not that of the distributions.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  bool chance(double probability) { return probability > 0 && (next() >> 11) * 0x1p-53 < probability; }
  Duration between(Duration least, Duration most) { return least + Duration(below((most - least).count() + 1)); }

  template <typename Range>
  auto pick(const Range& range) {
    return *std::next(std::begin(range), below(std::size(range)));
  }

 private:
  std::mt19937_64 engine_;
};

/// The bounds of a seeded delay.
struct Delay {
  Duration least{};
  Duration most{};

  Duration draw(Random& random) const { return random.between(least, most); }
};

}  // namespace tieline::simulation
