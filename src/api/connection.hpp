#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <optional>

#include "api/connection_table.hpp"
#include "api/http.hpp"
#include "node/transport/handshake_log.hpp"

namespace tieline::api {

/// What the connections of one server share. It belongs to the server's thread.
struct Hub {
  /// Weak, since the loop owns the connections. Answers still in the making keep it alive after the server has gone.
  std::weak_ptr<boost::asio::io_context> loop;
  std::shared_ptr<Service> service;
  std::optional<boost::asio::ssl::context> tls;
  std::optional<node::HandshakeLog> handshakes;  ///< With `tls`.
  ConnectionTable connections;
  /// Those of this center's replicas. A page from any of them may call any other, so that it outlasts its own.
  std::vector<std::string> consoles;
};

/// Speaks HTTP/1.1 on `socket` until either side closes it.
void serve_connection(boost::asio::ip::tcp::socket socket, const std::shared_ptr<Hub>& hub);

}  // namespace tieline::api
