#include "node/transport/listener.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/v6_only.hpp>
#include <stdexcept>

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// A refused peer tries five times a second.
constexpr Duration complaint_gap = std::chrono::seconds(5);
constexpr int most_ticks_unknown = 3;
constexpr std::size_t most_unknown = 1024;

Tcp::acceptor listen(asio::io_context& loop, const Address& address) {
  if (address.is_loopback()) {
    return {loop, *Tcp::resolver(loop).resolve(address.host, std::to_string(address.port), {}).begin()};
  }
  // The name that peers use may be a gateway's, or resolve to loopback on this machine.
  Tcp::acceptor acceptor(loop);
  if (error_code no_ipv6; acceptor.open(Tcp::v6(), no_ipv6)) {
    return {loop, {Tcp::v4(), address.port}};
  }
  acceptor.set_option(asio::ip::v6_only(false));
  acceptor.set_option(Tcp::acceptor::reuse_address(true));
  acceptor.bind({Tcp::v6(), address.port});
  acceptor.listen();
  return acceptor;
}

}  // namespace

Listener::Listener(asio::io_context& loop, asio::ssl::context& tls, const NodeConfig& config, Events events)
    : loop_(loop), tls_(tls), config_(config), events_(std::move(events)), acceptor_(loop), pause_(loop) {
  const Address& address = config.card().replicas.at(config.self.index);
  try {
    acceptor_ = listen(loop, address);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen for peers on {} ({}); is the port in use?", address.text(), error.code().message()));
  }
  close_on_exec(acceptor_.native_handle());
  accept();
}

void Listener::accept() {
  acceptor_.async_accept(loop_, [this](error_code failed, Connection::Socket socket) {
    if (failed) {  // Out of descriptors, most likely. Trying again at once would spin.
      pause_.expires_after(std::chrono::milliseconds(100));
      pause_.async_wait([this](error_code) { accept(); });
      return;
    }
    const auto connection = std::make_shared<Connection>(loop_, tls_);
    connection->socket() = std::move(socket);
    meet(connection);
    accept();
  });
}

void Listener::meet(const std::shared_ptr<Connection>& connection) {
  if (unknown_.size() == most_unknown) {
    unknown_.front()->close();
    unknown_.pop_front();
  }
  unknown_.push_back(connection);
  connection->handshake(asio::ssl::stream_base::server, [this, connection](bool ok) {
    if (!ok) {
      std::erase(unknown_, connection);
      return;
    }
    connection->read([this, connection](const auto& frame) {
      std::erase(unknown_, connection);
      if (frame) {
        examine(connection, frame->greeting());
      }
    });
  });
}

void Listener::tick() {
  for (const auto& connection : unknown_) {
    if (connection->tick() >= most_ticks_unknown) {
      connection->close();
    }
  }
}

void Listener::examine(const std::shared_ptr<Connection>& connection, const wire::Greeting& caller) {
  const std::optional<ReplicaId> peer = connection->peer(config_.federation);
  const wire::Service service = caller.service();
  if (!peer || peer == config_.self) {
    refuse(connection, "the certificate was not issued to another replica by its own center");
  } else if (caller.protocol() != protocol_version) {
    refuse(connection, fmt::format("the caller speaks protocol version {}, and this replica version {}",
                                   caller.protocol(), protocol_version));
  } else if (service != wire::SERVICE_PEER && peer->center != config_.self.center) {
    refuse(connection, "this service is for the center's own replicas");
  } else {
    connection->write(greeting(service), [this, from = *peer, service, connection](bool ok) {
      if (ok) {
        events_.admitted(from, service, connection);
      }
    });
  }
}

void Listener::refuse(const std::shared_ptr<Connection>& connection, const std::string& cause) {
  if (const Instant now = std::chrono::steady_clock::now(); now >= next_complaint_) {
    next_complaint_ = now + complaint_gap;
    error_code gone;
    spdlog::warn("event=peer_refused address={} cause=\"{}\"",
                 connection->socket().remote_endpoint(gone).address().to_string(), cause);
  }
  events_.refused();
  connection->write(greeting(wire::SERVICE_PEER, cause), [](bool) {});
}

}  // namespace tieline::node
