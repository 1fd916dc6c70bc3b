#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "node/transport/capacity.hpp"
#include "node/transport/peer_channel.hpp"

namespace tieline::node {

/// Lets the channels to far peers take turns on the link that they share.
///
/// Left to itself each TCP connection sends a burst's share at once. Together they overflow the link's buffer, and each
/// concludes that its path is slow, which then holds up its next long message. So frames leave one at a time, a little
/// faster than the link's capacity, and only while less than a round trip and a short queue's worth is under way.
/// A snapshot waits mostly for lone bursts, too short to show the capacity, so one of a safe size is not held back.
class Uplink {
 public:
  explicit Uplink(boost::asio::io_context& loop) : timer_(loop) {}

  /// The channel has something to send. It must last as long as the loop runs.
  void offer(PeerChannel& channel);
  [[nodiscard]] double bytes_per_s() const { return capacity_.bytes_per_s(); }
  /// For how long the oldest hasty envelope has waited for its turn. One that waits for its receiver does not count.
  [[nodiscard]] Duration backlog() const;

 private:
  void wake_at(Instant when);
  void serve();
  void read_sockets(Instant now);
  /// The rate at which bytes beyond one burst are under way, as a share of the capacity.
  [[nodiscard]] double load() const;
  /// Null if none may send now.
  [[nodiscard]] PeerChannel* next_in_turn(std::size_t frame_bytes) const;

  boost::asio::steady_timer timer_;
  std::optional<Instant> alarm_;
  std::map<PeerChannel*, TcpState> busy_;  ///< With something to send, or under way.
  Capacity::Reading totals_;
  Capacity capacity_;
  SharedLosses losses_;
  Instant free_at_;
};

}  // namespace tieline::node
