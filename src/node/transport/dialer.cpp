#include "node/transport/dialer.hpp"

#include <fmt/format.h>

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
/// Inside a machine nothing is lost, so a slow handshake waits for a core, and a second one would wait longer.
constexpr Duration loopback_handshake_limit = 30s;
constexpr Duration lookup_gap = 1s;
/// By then a member has been dialled by those that run.
constexpr Duration first_knock = 2 * redial_gap;
constexpr Duration knock_gap = 1s;

}  // namespace

Dialer::Dialer(asio::io_context& loop, Authentication& authentication, Admission& admission, const NodeConfig& config,
               ReplicaId peer, wire::Service service, Conduit& conduit)
    : loop_(loop),
      authentication_(authentication),
      admission_(admission),
      federation_(config.federation),
      peer_(peer),
      log_field_("peer=" + federation_.name_of(peer)),
      only_knocks_(peer < config.self),
      service_(service),
      conduit_(conduit),
      timer_(loop) {
  dial_after(asks_for_welcome() ? first_knock : Duration());
}

void Dialer::try_again() {
  admission_.tried(peer_);
  dial_after(asks_for_welcome() || admission_.welcome() == Welcome::withdrawn ? knock_gap : redial_gap);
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
  if (only_knocks_ && (conduit_.connected() || (asks_for_welcome() && admission_.has_quorum()))) {
    dial_after(asks_for_welcome() ? knock_gap : redial_gap);
    return;
  }
  if (std::chrono::steady_clock::now() < next_lookup_ || (address().is_loopback() && !endpoints_.empty())) {
    connect();
    return;
  }
  lookup_ = std::async(std::launch::async, [this] {
    error_code failed;
    auto found = Tcp::resolver(loop_).resolve(address().host, std::to_string(address().port), {}, failed);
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
  const auto connection = std::make_shared<Connection>(loop_, authentication_.tls());
  limit(connection, connect_limit);
  // An address that never answers takes a whole attempt, so the next begins with another.
  std::vector<Tcp::endpoint> order(endpoints_.begin(), endpoints_.end());
  std::ranges::rotate(order, order.begin() + (order.empty() ? 0 : timeouts_ % std::ssize(order)));
  asio::async_connect(connection->socket(), order, [this, connection](error_code failed, const Tcp::endpoint&) {
    conduit_.set_refused(failed == asio::error::connection_refused);
    failed || (only_knocks_ && !asks_for_welcome()) ? try_again() : shake_hands(connection);
  });
}

void Dialer::shake_hands(const std::shared_ptr<Connection>& connection) {
  limit(connection, address().is_loopback() ? loopback_handshake_limit : handshake_limit);
  connection->handshake(asio::ssl::stream_base::client,
                        [this, connection](bool ok) { ok ? greet(connection) : give_up(*connection); });
}

void Dialer::greet(const std::shared_ptr<Connection>& connection) {
  const std::variant<ReplicaId, std::string> found = authentication_.peer_of(*connection);
  if (const auto* cause = std::get_if<std::string>(&found)) {
    refuse(*connection, *cause);
  } else if (std::get<ReplicaId>(found) != peer_) {
    refuse(*connection, "its address answers with another's certificate");
  } else {
    const wire::Frame call = authentication_.greet(peer_, service_, only_knocks_);
    connection->write(call, [this, connection, knocked = call.greeting().knocks()](bool) {
      connection->read([this, connection, knocked](const auto& frame) {
        frame ? take_reply(connection, frame->greeting(), knocked) : give_up(*connection);
      });
    });
  }
}

void Dialer::take_reply(const std::shared_ptr<Connection>& connection, const wire::Greeting& reply, bool knocked) {
  authentication_.founding().compare(peer_, reply);  // The listener is the one that refuses.
  if (!reply.refusal().empty()) {
    authentication_.refused_by(log_field_, reply);
    if (reply.has_left()) {
      admission_.dismissed_by(peer_);
    }
    try_again();
  } else if (reply.protocol() != protocol_version) {
    refuse(*connection, fmt::format("it speaks protocol version {}, and this replica version {}", reply.protocol(),
                                    protocol_version));
  } else {
    authentication_.hear(peer_, reply);
    if (knocked || reply.knocks()) {
      try_again();
      return;
    }
    timer_.cancel();
    conduit_.open(connection, [this] { dial_after(redial_gap / 10); });
  }
}

void Dialer::refuse(Connection& connection, const std::string& cause) {
  authentication_.refuse(log_field_, connection, cause);
  try_again();
}

void Dialer::give_up(const Connection& connection) {
  authentication_.failed(log_field_, connection);
  try_again();
}

}  // namespace tieline::node
