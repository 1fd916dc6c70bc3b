#include "node/transport/capacity.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

constexpr double least_bytes_per_s = 25e3;
/// A link that loses packets at random loses fewer than this, and is no slower for it.
constexpr double overflow_share = 0.05;
constexpr std::int64_t overflow_bytes = 4500;
constexpr double kept_after_overflow = 0.75;
/// A link's buffer commonly holds about this long a burst. Three siblings' bursts together fit that of 100 Mbit/s.
constexpr double burst_s = 0.064;
constexpr double most_burst_bytes = 200e3;
/// The estimate is below this only where the link has overflowed at the pace alone.
constexpr double least_bursting_bytes_per_s = 2e6;
/// An overflow halves the burst. It costs a snapshot more than bursts gain, so they come back slowly.
constexpr double burst_recovery_s = 1800;

}  // namespace

double Capacity::burst_bytes() const {
  return bytes_per_s_ < least_bursting_bytes_per_s ? 0
                                                   : burst_share_ * std::min(most_burst_bytes, burst_s * bytes_per_s_);
}

void Capacity::note(Reading reading, Duration span) {
  if (!readings_.empty()) {
    const std::chrono::duration<double> passed = reading.at - readings_.back().at;
    burst_share_ = std::min(1.0, burst_share_ + passed.count() / burst_recovery_s);
  }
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
    burst_share_ /= 2;
    readings_ = {reading};
  }
  bytes_per_s_ = std::max(bytes_per_s_, delivered_per_s_);
}

}  // namespace tieline::node
