#include "solver/codec/flow_digest.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace tieline::solver {

void FlowDigest::add(std::uint64_t word) {
  value_ = XXH3_64bits_withSeed(&word, sizeof word, value_);
}

void FlowDigest::add(std::span<const double> values) {
  // No code keeps the sign of a zero, and adding zero drops it.
  boost::container::small_vector<double, 512> plain(values.size(), boost::container::default_init);
  std::ranges::transform(values, plain.begin(), [](double value) { return value + 0.0; });
  add(XXH3_64bits(plain.data(), sizeof(double) * plain.size()));
}

}  // namespace tieline::solver
