#include "node/runtime/agreed_clock.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tieline::node {
namespace {

/// Synchronised clocks differ by far less.
constexpr Duration notable_offset = std::chrono::seconds(1);
/// A longer round trip means that one end was paused or busy.
constexpr Duration usual_round_trip = std::chrono::milliseconds(250);

}  // namespace

void AgreedClock::set_center(const Center& center, std::size_t replicas) {
  const std::scoped_lock lock(mutex_);
  center_ = center;
  replicas_ = replicas;
}

void AgreedClock::note(ReplicaId peer, WallTime reading, Instant asked, Instant answered, Interval ahead) {
  const Interval fresh{reading.time_since_epoch() + ahead.low - answered.time_since_epoch(),
                       reading.time_since_epoch() + ahead.high - asked.time_since_epoch()};
  const std::scoped_lock lock(mutex_);
  Peer& known = peers_.try_emplace(peer, Peer{fresh}).first->second;
  const Interval common{std::max(fresh.low, known.to_monotonic.low), std::min(fresh.high, known.to_monotonic.high)};
  known = {answered - asked > usual_round_trip && common.low <= common.high ? common : fresh};
}

void AgreedClock::note_disconnected(ReplicaId peer) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = peers_.find(peer); known != peers_.end()) {
    known->second.connected = false;
  }
}

std::vector<AgreedClock::Interval> AgreedClock::clocks(const Local& local, std::optional<CenterId> center,
                                                       std::optional<Interval> presumed) const {
  const Duration own = local.wall.time_since_epoch() - local.monotonic.time_since_epoch();
  std::vector<Interval> found(1);
  for (const auto& [id, peer] : peers_) {
    if ((!center || id.center == *center) && (peer.connected || presumed)) {
      // The monotonic clock stands still while a machine is suspended. So an old reading never makes the time earlier.
      const Interval least =
          peer.connected ? Interval{Duration::min(), Duration::min()} : presumed.value_or(Interval());
      found.push_back(
          {std::max(least.low, peer.to_monotonic.low - own), std::max(least.high, peer.to_monotonic.high - own)});
    }
  }
  return found;
}

AgreedClock::Interval AgreedClock::ranked(std::vector<Interval> clocks, std::size_t rank) {
  const auto bound = [&](Duration Interval::* end) {
    std::ranges::nth_element(clocks, clocks.begin() + static_cast<std::ptrdiff_t>(rank), {}, end);
    return clocks.at(rank).*end;
  };
  return {bound(&Interval::low), bound(&Interval::high)};
}

AgreedClock::Interval AgreedClock::median(const Local& local) const {
  const std::vector<Interval> in_reach = clocks(local, std::nullopt, std::nullopt);
  const Interval present = ranked(in_reach, in_reach.size() / 2);
  // Lost peers side with this machine's clock only as far as those in reach bear it out.
  const Interval presumed{std::min(present.low, Duration::zero()), std::min(present.high, Duration::zero())};
  const std::vector<Interval> all = clocks(local, std::nullopt, presumed);
  return ranked(all, all.size() / 2);
}

WallTime AgreedClock::now(const Local& local) const {
  const auto correction = [](const Interval& agreed) {
    return agreed.low <= Duration::zero() && agreed.high >= Duration::zero() ? Duration::zero() : agreed.high;
  };
  const std::scoped_lock lock(mutex_);
  // A sibling out of reach is presumed to have the federation's time. With this machine's, it would second a wrong
  // clock.
  const Interval federation = median(local);
  std::vector<Interval> own_center = clocks(local, center_.id, federation);
  own_center.resize(center_.replicas, federation);
  return local.wall +
         std::max(correction(federation), correction(ranked(own_center, center_.replicas - center_.majority())));
}

WallTime AgreedClock::surely_past(const Local& local) const {
  const std::scoped_lock lock(mutex_);
  const std::vector<Interval> in_reach = clocks(local, std::nullopt, std::nullopt);
  const std::size_t majority = replicas_ / 2 + 1;
  if (in_reach.size() < majority) {
    return {};
  }
  return local.wall + std::min(ranked(in_reach, in_reach.size() - majority).low, Duration::zero());
}

std::optional<AgreedClock::Interval> AgreedClock::ahead(ReplicaId peer, const Local& local) const {
  const std::scoped_lock lock(mutex_);
  const auto known = peers_.find(peer);
  if (known == peers_.end() || !known->second.connected) {
    return std::nullopt;
  }
  const Duration own = local.wall.time_since_epoch() - local.monotonic.time_since_epoch();
  return Interval{known->second.to_monotonic.low - own, known->second.to_monotonic.high - own};
}

Duration AgreedClock::offset(const Local& local) const {
  const std::scoped_lock lock(mutex_);
  const Interval agreed = median(local);
  return -std::clamp(Duration::zero(), agreed.low, agreed.high);
}

std::optional<std::string> AgreedClock::warning(const Local& local) const {
  const Duration ahead = offset(local);
  if (std::chrono::abs(ahead) < notable_offset) {
    return std::nullopt;
  }
  return fmt::format("this replica's clock is {:.0f} s {} the other replicas'",
                     std::chrono::duration<double>(std::chrono::abs(ahead)).count(),
                     ahead > Duration::zero() ? "ahead of" : "behind");
}

}  // namespace tieline::node
