#include "node/transport/capacity.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

constexpr double least_bytes_per_s = 25e3;
/// A link that loses packets at random loses fewer than this, and is no slower for it.
constexpr double overflow_share = 0.05;
constexpr std::int64_t overflow_bytes = 4500;
constexpr double kept_after_overflow = 0.75;

}  // namespace

void Capacity::note(Reading reading, Duration span) {
  readings_.push_back(reading);
  while (readings_.size() > 1 && reading.at - readings_[1].at >= span) {
    readings_.pop_front();
  }
  const Reading earlier = readings_.front();
  if (reading.at - earlier.at < span) {
    return;
  }
  const auto delivered = static_cast<double>(reading.delivered_bytes - earlier.delivered_bytes);
  const std::int64_t resent = reading.resent_bytes - earlier.resent_bytes;
  delivered_per_s_ =
      std::max(delivered_per_s_, delivered / std::chrono::duration<double>(reading.at - earlier.at).count());
  if (resent > overflow_bytes && static_cast<double>(resent) > overflow_share * delivered) {
    bytes_per_s_ = std::max(least_bytes_per_s, std::min(kept_after_overflow * bytes_per_s_, delivered_per_s_));
    delivered_per_s_ = 0;
    readings_ = {reading};
  }
  bytes_per_s_ = std::max(bytes_per_s_, delivered_per_s_);
}

}  // namespace tieline::node
