#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <future>
#include <memory>
#include <string>

#include "node/transport/admission.hpp"
#include "node/transport/authentication.hpp"
#include "node/transport/conduit.hpp"

namespace tieline::node {

/// Keeps a conduit supplied with a connection whose other end is `peer`, vouched for by the peer's own center.
///
/// Only the lower of two replicas opens connections. The higher one's dialer only knocks while it has none: at a
/// sibling to learn whether it has stopped or is out of reach, and without a quorum at other centers, to hear whether
/// its own has left.
class Dialer {
 public:
  Dialer(boost::asio::io_context& loop, Authentication& authentication, Admission& admission, const NodeConfig& config,
         ReplicaId peer, wire::Service service, Conduit& conduit);

 private:
  [[nodiscard]] const Address& address() const { return federation_.cards.at(peer_.center).replicas.at(peer_.index); }
  [[nodiscard]] bool asks_for_welcome() const { return only_knocks_ && service_ == wire::SERVICE_PEER; }
  void dial();
  void connect();
  void limit(const std::shared_ptr<Connection>& connection, Duration time);
  void shake_hands(const std::shared_ptr<Connection>& connection);
  void greet(const std::shared_ptr<Connection>& connection);
  void take_reply(const std::shared_ptr<Connection>& connection, const wire::Greeting& reply, bool knocked);
  void refuse(Connection& connection, const std::string& cause);
  void give_up(const Connection& connection);
  void try_again();
  void dial_after(Duration delay);

  boost::asio::io_context& loop_;
  Authentication& authentication_;
  Admission& admission_;
  const FederationConfig& federation_;
  ReplicaId peer_;
  std::string log_field_;
  bool only_knocks_;
  wire::Service service_;
  Conduit& conduit_;
  boost::asio::steady_timer timer_;  ///< Limits an attempt, or the pause after one.
  Tcp::resolver::results_type endpoints_;
  std::int64_t timeouts_ = 0;
  Instant next_lookup_;
  std::future<void> lookup_;
};

}  // namespace tieline::node
