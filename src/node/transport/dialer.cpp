#include "node/transport/dialer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <vector>

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using boost::system::error_code;

constexpr Duration redial_gap = 200ms;
/// TCP repeats its first segment after a second, and then doubles the pause. A new attempt keeps it at a second.
constexpr Duration connect_limit = 1800ms;
constexpr Duration handshake_limit = 5s;
constexpr Duration lookup_gap = 1s;
constexpr std::size_t longest_cause = 200;

}  // namespace

Dialer::Dialer(asio::io_context& loop, asio::ssl::context& tls, const NodeConfig& config, ReplicaId peer,
               wire::Service service, Conduit& conduit)
    : loop_(loop),
      tls_(tls),
      federation_(config.federation),
      peer_(peer),
      only_knocks_(peer < config.self),
      service_(service),
      conduit_(conduit),
      timer_(loop) {
  dial_after({});
}

void Dialer::dial_after(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](error_code cancelled) {
    if (!cancelled) {
      dial();
    }
  });
}

// Each lookup has its own thread. Asio's share one, where a lost center's name would hold up all the others.
void Dialer::dial() {
  if (only_knocks_ && conduit_.connected()) {
    dial_after(redial_gap);
    return;
  }
  if (std::chrono::steady_clock::now() < next_lookup_) {
    connect();
    return;
  }
  lookup_ = std::async(std::launch::async, [this] {
    const Address& address = federation_.cards.at(peer_.center).replicas.at(peer_.index);
    error_code failed;
    auto found = Tcp::resolver(loop_).resolve(address.host, std::to_string(address.port), {}, failed);
    asio::post(loop_, [this, failed, found = std::move(found)] {
      next_lookup_ = std::chrono::steady_clock::now() + lookup_gap;
      if (!failed) {
        endpoints_ = found;
      }
      connect();
    });
  });
}

void Dialer::limit(const std::shared_ptr<Connection>& connection, Duration time) {
  timer_.expires_after(time);
  timer_.async_wait([this, connection](error_code cancelled) {
    if (!cancelled) {
      ++timeouts_;
      connection->close();
    }
  });
}

void Dialer::connect() {
  const auto connection = std::make_shared<Connection>(loop_, tls_);
  limit(connection, connect_limit);
  // An address that never answers takes a whole attempt, so the next begins with another.
  std::vector<Tcp::endpoint> order(endpoints_.begin(), endpoints_.end());
  std::ranges::rotate(order, order.begin() + (order.empty() ? 0 : timeouts_ % std::ssize(order)));
  asio::async_connect(connection->socket(), order, [this, connection](error_code failed, const Tcp::endpoint&) {
    conduit_.set_refused(failed == asio::error::connection_refused);
    failed || only_knocks_ ? dial_after(redial_gap) : shake_hands(connection);
  });
}

void Dialer::shake_hands(const std::shared_ptr<Connection>& connection) {
  limit(connection, handshake_limit);
  connection->handshake(asio::ssl::stream_base::client,
                        [this, connection](bool ok) { ok ? greet(connection) : dial_after(redial_gap); });
}

void Dialer::greet(const std::shared_ptr<Connection>& connection) {
  if (connection->peer(federation_) != peer_) {
    complain("its address answers with another's certificate");
    return;
  }
  connection->write(greeting(service_), [this, connection](bool) {
    connection->read([this, connection](const auto& frame) {
      frame ? take_reply(connection, frame->greeting()) : dial_after(redial_gap);
    });
  });
}

void Dialer::take_reply(const std::shared_ptr<Connection>& connection, const wire::Greeting& reply) {
  if (!reply.refusal().empty()) {
    complain(reply.refusal().substr(0, longest_cause));
  } else if (reply.protocol() != protocol_version) {
    complain(
        fmt::format("it speaks protocol version {}, and this replica version {}", reply.protocol(), protocol_version));
  } else {
    timer_.cancel();
    last_complaint_.clear();
    conduit_.open(connection, [this] { dial_after(redial_gap / 10); });
  }
}

void Dialer::complain(const std::string& cause) {
  if (std::exchange(last_complaint_, cause) != cause) {
    spdlog::error("event=refused_by_peer peer={} cause={:?}", federation_.name_of(peer_), cause);
  }
  dial_after(redial_gap);
}

}  // namespace tieline::node
