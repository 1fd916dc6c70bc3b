#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "node/transport/authentication.hpp"
#include "node/transport/detours.hpp"
#include "node/transport/handshake_gate.hpp"

namespace tieline::node {

/// Throws boost::system::system_error.
Tcp::acceptor listen_for_peers(boost::asio::io_context& loop, const Address& address);

/// Takes peers' connections, and decides by its certificate alone who is at the other end of each.
class Listener {
 public:
  using Admitted = std::function<void(ReplicaId, wire::Service, std::shared_ptr<Connection>)>;
  using Knocked = std::function<void(ReplicaId)>;

  /// Listens before it returns. Throws if the address cannot be used, which may pass.
  Listener(boost::asio::io_context& loop, Authentication& authentication, Detours& detours, const NodeConfig& config,
           Admitted admitted, Knocked knocked);

  /// Hangs up on callers that have not said who they are for several ticks. The wait for their turn does not count.
  void tick();

 private:
  void accept();
  void meet(const std::shared_ptr<Connection>& connection);
  void shake_hands(const std::shared_ptr<Connection>& connection, const HandshakeGate::Done& done);
  void examine(const std::shared_ptr<Connection>& connection, const wire::Greeting& caller);

  boost::asio::io_context& loop_;
  Authentication& authentication_;
  Detours& detours_;
  const NodeConfig& config_;
  Admitted admitted_;
  Knocked knocked_;
  Tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  std::size_t peers_;
  HandshakeGate gate_;
  std::set<const Connection*> awaiting_turn_;
  std::deque<std::shared_ptr<Connection>> unknown_;  ///< Oldest first.
};

}  // namespace tieline::node
