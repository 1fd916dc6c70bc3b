#include "node/transport/pinger.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

constexpr Duration tick_period = std::chrono::milliseconds(100);
constexpr int looks_without_a_crowd = 4;
/// More would queue behind each other on a slow link.
constexpr int pings_per_tick = 8;

}  // namespace

Pinger::Pinger(boost::asio::io_context& loop, std::vector<PeerChannel*> channels, int crowd)
    : crowd_(crowd), timer_(loop), channels_(std::move(channels)) {
  tick();
}

void Pinger::tick() {
  std::ranges::for_each(channels_, &PeerChannel::look_for_stall);
  const int looks_in_a_period = crowd_ == 1 ? looks_without_a_crowd : 1;
  if (looks_ = (looks_ + 1) % looks_in_a_period; looks_ == 0) {
    ping_in_turn();
  }
  timer_.expires_after(tick_period * crowd_ / looks_in_a_period);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) {
      tick();
    }
  });
}

void Pinger::ping_in_turn() {
  const auto under_way = [](const PeerChannel* channel) {
    return channel->may_be_sending() && channel->tcp_state().flying_bytes > 0;
  };
  if (std::ranges::any_of(channels_, &PeerChannel::ping_due) && std::ranges::none_of(channels_, under_way)) {
    auto next = channels_.begin();
    for (int pings = 0; next != channels_.end() && pings < pings_per_tick; ++next) {
      if ((*next)->ping_due()) {
        (*next)->ping();
        ++pings;
      }
    }
    std::ranges::rotate(channels_, next);
  }
}

}  // namespace tieline::node
