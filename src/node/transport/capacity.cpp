#include "node/transport/capacity.hpp"

#include <algorithm>
#include <utility>

namespace tieline::node {
namespace {

constexpr double least_bytes_per_s = 25e3;
/// A link that loses packets at random loses fewer than this, and is no slower for it.
constexpr double overflow_share = 0.05;
constexpr std::int64_t overflow_bytes = 4500;
constexpr double kept_after_overflow = 0.75;
/// For so long TCP makes up for the losses of one overflow, and delivers little else.
constexpr int spans_to_recover = 3;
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
  most_owed_bytes_ = std::max(most_owed_bytes_, reading.owed_bytes);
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
  if (resent <= overflow_bytes || static_cast<double>(resent) <= overflow_share * delivered) {
    bytes_per_s_ = std::max(bytes_per_s_, delivered_per_s_);
  } else if (earlier.at >= recovered_at_) {
    fall(reading, span);
  }
}

// What was delivered shows the link's speed only if the replica had enough to send. Else a sibling has filled the link.
void Capacity::fall(const Reading& reading, Duration span) {
  const double allowed_bytes = bytes_per_s_ * std::chrono::duration<double>(span).count();
  const double shown = static_cast<double>(most_owed_bytes_) >= allowed_bytes / 2 ? delivered_per_s_ : bytes_per_s_;
  bytes_per_s_ = std::max(least_bytes_per_s, std::min(kept_after_overflow * bytes_per_s_, shown));
  delivered_per_s_ = 0;
  most_owed_bytes_ = 0;
  recovered_at_ = reading.at + spans_to_recover * span;
  burst_share_ /= 2;
  readings_ = {reading};
}

bool SharedLosses::note(const void* connection, Instant now, Duration span) {
  if (std::exchange(last_, connection) != connection) {
    other_at_ = last_at_;
  }
  last_at_ = now;
  return other_at_ >= now - span;
}

}  // namespace tieline::node
