#include "node/transport/handshake_gate.hpp"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>

namespace tieline::node {

std::size_t HandshakeGate::width_for(std::size_t peers) {
  constexpr std::size_t least_width = 4;
  constexpr std::size_t most_at_once = 48;
  return std::max(least_width, most_at_once * most_at_once / std::max(peers, most_at_once));
}

void HandshakeGate::await_turn(std::function<void(Done)> begin) {
  waiting_.push_back(std::move(begin));
  admit();
}

// At random, or all replicas would call on the same peer first.
void HandshakeGate::admit() {
  if (free_ == 0 || waiting_.empty()) {
    return;
  }
  --free_;
  std::swap(waiting_[random_() % waiting_.size()], waiting_.back());
  const auto begin = std::move(waiting_.back());
  waiting_.pop_back();
  const auto timer = std::make_shared<boost::asio::steady_timer>(loop_, longest_turn);
  timer->async_wait([this, timer](boost::system::error_code) {
    ++free_;
    admit();
  });
  begin([timer] { timer->cancel(); });
}

}  // namespace tieline::node
