#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <vector>

#include "node/transport/peer_channel.hpp"

namespace tieline::node {

/// Has the channels ping their peers in turn, at moments when nothing of this replica's is under way. So its own queue
/// never passes for a longer route. It has them look for stalls too.
class Pinger {
 public:
  /// The channels must last as long as the loop runs.
  Pinger(boost::asio::io_context& loop, std::vector<PeerChannel*> channels, int crowd);

 private:
  void tick();
  void ping_in_turn();

  int crowd_;
  int looks_ = 0;
  boost::asio::steady_timer timer_;
  std::vector<PeerChannel*> channels_;  ///< In the order of their turns.
};

}  // namespace tieline::node
