#include "node/transport/uplink.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

/// What may wait in the link's own buffer. It is also what lets the estimate of the capacity grow.
constexpr Duration queue = 15ms;
/// A frame takes about this long, and so does the wait of a hasty envelope.
constexpr Duration slice = 4ms;
constexpr std::size_t least_frame_bytes = 1400;
constexpr std::size_t packet_overhead_bytes = 80;
/// The part of that which the kernel does not count as delivered. Without it, short messages could never raise the
/// pace.
constexpr std::int64_t header_bytes = 52;

}  // namespace

void Uplink::offer(PeerChannel& channel) {
  if (!busy_.contains(&channel)) {
    busy_[&channel] = channel.tcp_state();
  }
  wake_at(free_at_ - slice);
}

Duration Uplink::backlog() const {
  const Instant now = std::chrono::steady_clock::now();
  Instant oldest = now;
  for (const auto& [channel, state] : busy_) {
    if (channel->can_send() && channel->outbox().has_hasty()) {
      oldest = std::min(oldest, channel->outbox().turn());
    }
  }
  return now - oldest;
}

void Uplink::wake_at(Instant when) {
  if (alarm_ && *alarm_ <= when) {
    return;
  }
  alarm_ = when;
  timer_.expires_at(when);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) {
      alarm_.reset();
      serve();
    }
  });
}

void Uplink::read_sockets(Instant now) {
  // Each takes a system call, and the fuller the link, the more are busy.
  constexpr int sockets_per_reading = 64;
  if (now - totals_.at < (1 + std::ssize(busy_) / sockets_per_reading) * slice / 2) {
    return;
  }
  Duration round_trip{};
  totals_.owed_bytes = 0;
  for (auto& [channel, state] : busy_) {
    const TcpState before = std::exchange(state, channel->tcp_state());
    // A new connection counts from nothing.
    totals_.delivered_bytes += std::max<std::int64_t>(0, state.delivered_bytes - before.delivered_bytes);
    totals_.owed_bytes += state.unsent_bytes + state.flying_bytes + state.lost_bytes;
    if (const std::int64_t resent = state.overflow_since(before);
        resent > 0 && losses_.note(channel, now, 2 * (state.least_round_trip + queue))) {
      totals_.resent_bytes += resent;
    }
    round_trip = std::max(round_trip, state.least_round_trip);
  }
  totals_.at = now;
  // Acknowledgements come in bunches, which would inflate the rate over a shorter span.
  capacity_.note(totals_, round_trip + 2 * queue);
}

double Uplink::load() const {
  double rate = 0;
  double flying_bytes = 0;
  for (const auto& [channel, state] : busy_) {
    rate += static_cast<double>(state.flying_bytes) / Seconds(state.least_round_trip + queue).count();
    flying_bytes += static_cast<double>(state.flying_bytes);
  }
  const double beyond_burst = std::max(0.0, 1 - capacity_.burst_bytes() / std::max(flying_bytes, 1.0));
  return beyond_burst * rate / capacity_.bytes_per_s();
}

PeerChannel* Uplink::next_in_turn(std::size_t frame_bytes) const {
  const bool full = load() >= 1;
  const auto rank = [](const PeerChannel* each) {
    return std::pair(!each->outbox().has_hasty(), each->outbox().turn());
  };
  PeerChannel* next = nullptr;
  for (const auto& [channel, state] : busy_) {
    const bool may = channel->can_send() &&
                     (channel->outbox().has_hasty() || (!full && std::cmp_less(state.unsent_bytes, 2 * frame_bytes)));
    if (may && (next == nullptr || rank(channel) < rank(next))) {
      next = channel;
    }
  }
  return next;
}

void Uplink::serve() {
  const Instant now = std::chrono::steady_clock::now();
  read_sockets(now);
  const auto frame_bytes =
      std::max(least_frame_bytes, static_cast<std::size_t>(capacity_.bytes_per_s() * Seconds(slice).count()));
  while (free_at_ <= now + slice) {
    PeerChannel* channel = next_in_turn(frame_bytes);
    if (channel == nullptr) {
      break;
    }
    TcpState& state = busy_.at(channel);
    const double pace = capacity_.bytes_per_s() * (1 + Seconds(queue) / std::max(state.least_round_trip, queue));
    const std::size_t bytes = channel->send(frame_bytes, pace + capacity_.burst_bytes() / Seconds(queue).count());
    state.flying_bytes += static_cast<std::int64_t>(bytes);
    totals_.delivered_bytes += header_bytes;
    const auto time_for = [pace](double size) { return std::chrono::round<Duration>(Seconds(size / pace)); };
    free_at_ = std::max(free_at_, now - time_for(capacity_.burst_bytes())) +
               time_for(static_cast<double>(bytes + packet_overhead_bytes));
  }
  std::erase_if(busy_, [](const auto& each) {
    return !each.first->can_send() && each.second.flying_bytes + each.second.unsent_bytes + each.second.lost_bytes == 0;
  });
  if (!busy_.empty()) {
    wake_at(now + slice);
  }
}

}  // namespace tieline::node
