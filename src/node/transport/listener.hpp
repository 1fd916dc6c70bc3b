#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "node/transport/connection.hpp"

namespace tieline::node {

/// Takes peers' connections, and decides by its certificate alone who is at the other end of each.
class Listener {
 public:
  struct Events {
    std::function<void(ReplicaId, wire::Service, std::shared_ptr<Connection>)> admitted;
    Task refused;
  };

  /// Listens before it returns. Throws if the address cannot be used, which may pass.
  Listener(boost::asio::io_context& loop, boost::asio::ssl::context& tls, const NodeConfig& config, Events events);

  /// Hangs up on callers that have not said who they are for several ticks.
  void tick();

 private:
  void accept();
  void meet(const std::shared_ptr<Connection>& connection);
  void examine(const std::shared_ptr<Connection>& connection, const wire::Greeting& caller);
  void refuse(const std::shared_ptr<Connection>& connection, const std::string& cause);

  boost::asio::io_context& loop_;
  boost::asio::ssl::context& tls_;
  const NodeConfig& config_;
  Events events_;
  Tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  std::deque<std::shared_ptr<Connection>> unknown_;  ///< Oldest first.
  Instant next_complaint_;
};

}  // namespace tieline::node
