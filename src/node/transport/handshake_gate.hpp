#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <random>
#include <vector>

#include "base/ports.hpp"

namespace tieline::node {

/// Lets a few handshakes run at a time. Each takes milliseconds of the protocol thread at both ends, so hundreds at
/// once would all run out of time together, and all begin again.
class HandshakeGate {
 public:
  /// The turn lasts until this is called, which may be done again.
  using Done = Task;
  /// A turn ends by itself after this long, so a peer that is paused keeps nobody else waiting.
  static constexpr Duration longest_turn = std::chrono::milliseconds(500);

  /// The loop must have stopped for good before this is destroyed.
  HandshakeGate(boost::asio::io_context& loop, std::size_t width) : loop_(loop), free_(width) {}

  /// A small federation connects all at once, which is soonest.
  static std::size_t width_for(std::size_t peers);

  void await_turn(std::function<void(Done)> begin);

 private:
  void admit();

  boost::asio::io_context& loop_;
  std::size_t free_;
  std::vector<std::function<void(Done)>> waiting_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace tieline::node
