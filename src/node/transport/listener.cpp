#include "node/transport/listener.hpp"

#include <fmt/format.h>

#include <boost/asio/ip/v6_only.hpp>
#include <stdexcept>

#include "ledger/quorum.hpp"

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr int most_ticks_unknown = 3;
constexpr std::size_t most_unknown = 1024;

std::string caller_of(const Connection& connection) {
  return "address=" + connection.peer_address();
}

}  // namespace

Tcp::acceptor listen_for_peers(asio::io_context& loop, const Address& address) {
  if (address.is_loopback()) {
    return {loop, *Tcp::resolver(loop).resolve(address.host, std::to_string(address.port), {}).begin()};
  }
  error_code is_a_name;
  if (const asio::ip::address given = asio::ip::make_address(address.host, is_a_name); !is_a_name) {
    try {
      return {loop, {given, address.port}};
    } catch (const boost::system::system_error& error) {
      if (error.code() != boost::system::errc::address_not_available) {
        throw;
      }
    }
  }
  // The address is a gateway's, or it is a name, which may move or resolve to loopback on this machine.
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

Listener::Listener(asio::io_context& loop, Authentication& authentication, Detours& detours, const NodeConfig& config,
                   Admitted admitted, Knocked knocked)
    : loop_(loop),
      authentication_(authentication),
      detours_(detours),
      config_(config),
      admitted_(std::move(admitted)),
      knocked_(std::move(knocked)),
      acceptor_(loop),
      pause_(loop),
      peers_(config.federation.membership.replicas().size()),
      gate_(loop, HandshakeGate::width_for(peers_)) {
  const Address& address = config.card().replicas.at(config.self.index);
  try {
    acceptor_ = listen_for_peers(loop, address);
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
    const auto connection = std::make_shared<Connection>(loop_, authentication_.tls());
    connection->socket() = std::move(socket);
    meet(connection);
    accept();
  });
}

void Listener::meet(const std::shared_ptr<Connection>& connection) {
  if (unknown_.size() == most_unknown + peers_) {
    unknown_.front()->close();
    unknown_.pop_front();
  }
  unknown_.push_back(connection);
  close_on_exec(connection->socket().native_handle());
  // The caller may be waiting for a turn of its own. One that has said nothing takes none here.
  connection->socket().async_wait(Tcp::socket::wait_read, [this, connection](error_code) {
    if (Detours::shows_ticket(*connection)) {
      detours_.admit(connection, [this, connection] { std::erase(unknown_, connection); });
      return;
    }
    awaiting_turn_.insert(connection.get());
    gate_.await_turn([this, connection](const HandshakeGate::Done& done) {
      awaiting_turn_.erase(connection.get());
      shake_hands(connection, done);
    });
  });
}

void Listener::shake_hands(const std::shared_ptr<Connection>& connection, const HandshakeGate::Done& done) {
  connection->handshake(asio::ssl::stream_base::server, [this, connection, done](bool ok) {
    done();
    if (!ok) {
      authentication_.failed(caller_of(*connection), *connection);
      std::erase(unknown_, connection);
      return;
    }
    connection->read([this, connection](const auto& frame) {
      std::erase(unknown_, connection);
      if (frame) {
        examine(connection, frame->greeting());
      } else {
        authentication_.failed(caller_of(*connection), *connection);
      }
    });
  });
}

void Listener::tick() {
  for (const auto& connection : unknown_) {
    if (!awaiting_turn_.contains(connection.get()) &&
        connection->tick() >= most_ticks_unknown * ledger::crowd_of(peers_)) {
      connection->close();
    }
  }
}

void Listener::examine(const std::shared_ptr<Connection>& connection, const wire::Greeting& caller) {
  if (authentication_.dismiss(caller_of(*connection), *connection)) {
    return;
  }
  const auto refuse = [&](const std::string& cause) {
    authentication_.refuse(caller_of(*connection), *connection, cause);
  };
  const std::variant<ReplicaId, std::string> found = authentication_.peer_of(*connection);
  const ReplicaId* peer = std::get_if<ReplicaId>(&found);
  const wire::Service service = caller.service();
  if (peer == nullptr) {
    refuse(std::get<std::string>(found));
  } else if (!caller.refusal().empty()) {
    authentication_.refused_by("peer=" + config_.federation.name_of(*peer), caller);
  } else if (const auto difference = authentication_.compare(*peer, *connection, caller)) {
    refuse(*difference);
  } else if (service != wire::SERVICE_PEER && peer->center != config_.self.center) {
    refuse("this service is for the center's own replicas");
  } else if (const auto objection = authentication_.greeter().examine(*peer, caller)) {
    authentication_.refuse(caller_of(*connection), *connection, objection->cause, objection->replaced);
  } else {
    authentication_.hear(*peer, caller);
    if (caller.knocks() && config_.self < *peer) {
      knocked_(*peer);
    }
    const wire::Frame reply = authentication_.greet(*peer, *connection, service, caller.knocks());
    connection->write(reply, [this, from = *peer, service, connection, knocks = reply.greeting().knocks()](bool ok) {
      if (ok && !knocks) {
        admitted_(from, service, connection);
      }
    });
  }
}

}  // namespace tieline::node
