#include "node/transport/dialer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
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
/// Each failed handshake doubles the next one's limit and the pause before it, up to this many times.
constexpr int most_doublings = 2;
/// By then a member has been dialled by those that run.
constexpr Duration first_knock = 2 * redial_gap;
constexpr Duration knock_gap = 1s;
/// Longer than any round trip.
constexpr Duration unanswered_after = 500ms;

}  // namespace

Dialer::Dialer(asio::io_context& loop, Authentication& authentication, Admission& admission, Gates& gates,
               Detours& detours, const NodeConfig& config, ReplicaId peer, wire::Service service, PeerChannel& channel,
               std::function<Need()> need, Way way)
    : loop_(loop),
      authentication_(authentication),
      admission_(admission),
      gates_(gates),
      detours_(detours),
      config_(config),
      peer_(peer),
      log_field_("peer=" + federation_.name_of(peer)),
      only_knocks_(peer < config.self),
      service_(service),
      channel_(channel),
      need_(std::move(need)),
      way_(way),
      patience_(loop),
      timer_(loop),
      lookup_(loop, address()) {
  if (way_ == Way::direct && peer_.center != own_center_) {
    channel_.when_stalled([this] {
      if (need_() == Need::none) {
        channel_.close();  // The hubs then serve, where no third may be connected to both ends.
        return;
      }
      only_knocks_ ? detours_.report_stall(peer_) : wake_detour();
      detours_.doubt_route(peer_.center);
    });
  }
  dial_after(asks_for_welcome() ? first_knock : Duration());
}

void Dialer::wake() {
  if (std::exchange(sleeps_, false)) {
    dial_after({});
  }
}

void Dialer::end_turn() {
  if (turn_) {
    std::exchange(turn_, nullptr)();
  }
}

void Dialer::back_off() {
  failures_ = std::min(failures_ + 1, most_doublings);
  try_again();
}

// A replica makes about as many attempts in a second whatever the number of its peers. Those that failed together part.
void Dialer::try_again() {
  end_turn();
  admission_.tried(peer_);
  const bool knocks = asks_for_welcome() || admission_.welcome() == Welcome::withdrawn;
  const Duration gap = std::max(knocks ? knock_gap : redial_gap, redial_gap * (1 << failures_));
  const Duration longest = gap * (peer_.center == own_center_ ? 1 : admission_.crowd());
  dial_after(Duration(std::uniform_int_distribution(longest.count() * 3 / 4, longest.count())(random_)));
}

void Dialer::dial_after(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](error_code cancelled) {
    if (!cancelled) {
      dial();
    }
  });
}

bool Dialer::has_no_need_to_knock() const {
  const auto will_be_dialled = [this] {
    return admission_.is_being_let_in() || (need_() != Need::own && admission_.has_quorum());
  };
  return only_knocks_ && (channel_.connected() || (asks_for_welcome() && will_be_dialled()));
}

void Dialer::dial() {
  const Duration gap = asks_for_welcome() ? knock_gap * admission_.crowd() : redial_gap;
  if (need_() == Need::none) {
    sleeps_ = true;
    is_unanswered_ = false;
  } else if (way_ == Way::detour) {
    go_round();
  } else if (only_knocks_ && channel_.connected()) {
    channel_.when_closed([this, gap] { dial_after(gap / 2); });
  } else if (has_no_need_to_knock()) {
    dial_after(gap);
  } else {
    lookup_.refresh([this] { in_turn(gates_.tcp, [this] { connect(); }); });
  }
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

void Dialer::go_round_unless_answered() {
  if (only_knocks_ || peer_.center == own_center_ || std::exchange(is_unanswered_, true)) {
    return;
  }
  patience_.expires_after(unanswered_after * admission_.crowd());
  patience_.async_wait([this](error_code cancelled) {
    if (!cancelled && is_unanswered_) {
      wake_detour();
    }
  });
}

// It asks again before and after its handshake, so a connection that has moved on meanwhile is left alone.
void Dialer::wake_detour() {
  if (!detour_) {
    const auto need = [this] {
      if (channel_.is_stalled()) {
        return Need::own;
      }
      return is_unanswered_ && !channel_.connected() ? need_() : Need::none;
    };
    detour_ = std::make_unique<Dialer>(loop_, authentication_, admission_, gates_, detours_, config_, peer_, service_,
                                       channel_, need, Way::detour);
  }
  detour_->wake();
}

void Dialer::go_round() {
  const auto connection = std::make_shared<Connection>(loop_, authentication_.tls());
  limit(connection, 2 * connect_limit);
  detours_.connect(peer_, connection, [this, connection](error_code failed) {
    failed ? back_off() : in_turn(gates_.tls, [this, connection] { shake_hands(connection); });
  });
}

void Dialer::connect() {
  go_round_unless_answered();
  const auto connection = std::make_shared<Connection>(loop_, authentication_.tls());
  limit(connection, connect_limit);
  // An address that never answers takes a whole attempt, so the next begins with another.
  std::vector<Tcp::endpoint> order = lookup_.endpoints();
  std::ranges::rotate(order, order.begin() + (order.empty() ? 0 : timeouts_ % std::ssize(order)));
  asio::async_connect(connection->socket(), order, [this, connection](error_code failed, const Tcp::endpoint&) {
    channel_.set_refused(failed == asio::error::connection_refused);
    is_unanswered_ = is_unanswered_ && failed;
    if (channel_.refused()) {
      failures_ = 0;  // The next to listen there is another process.
    }
    if (failed || (only_knocks_ && !asks_for_welcome())) {
      try_again();
    } else {
      in_turn(gates_.tls, [this, connection] { shake_hands(connection); });
    }
  });
}

// A center can do nothing without its own replicas, and they are few.
void Dialer::in_turn(HandshakeGate& gate, Task step) {
  timer_.cancel();
  end_turn();
  if (peer_.center == own_center_) {
    step();
    return;
  }
  gate.await_turn([this, step = std::move(step)](HandshakeGate::Done turn) {
    turn_ = std::move(turn);
    need_() == Need::none || has_no_need_to_knock() ? try_again() : step();
  });
}

// The other end has a gate too, at which all its peers may be waiting.
void Dialer::shake_hands(const std::shared_ptr<Connection>& connection) {
  const Duration least = address().is_loopback() ? loopback_handshake_limit : handshake_limit;
  limit(connection, std::max(least, handshake_limit * admission_.crowd() * (1 << failures_)));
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
    const bool is_needless = way_ == Way::detour && need_() == Need::none;
    const wire::Frame call = authentication_.greet(peer_, *connection, service_, only_knocks_ || is_needless);
    connection->write(call, [this, connection, knocked = call.greeting().knocks()](bool) {
      connection->read([this, connection, knocked](const auto& frame) {
        frame ? take_reply(connection, frame->greeting(), knocked) : give_up(*connection);
      });
    });
  }
}

void Dialer::take_reply(const std::shared_ptr<Connection>& connection, const wire::Greeting& reply, bool knocked) {
  authentication_.compare(peer_, *connection, reply);  // The listener is the one that refuses.
  if (!reply.refusal().empty()) {
    authentication_.refused_by(log_field_, reply);
    if (reply.has_left()) {
      admission_.dismissed_by(peer_);
    } else if (reply.replaced() && authentication_.is_trusted(peer_, *connection)) {
      authentication_.greeter().replaced();
    }
    back_off();
  } else {
    authentication_.hear(peer_, reply);
    failures_ = 0;
    end_turn();
    if (knocked || reply.knocks()) {
      try_again();
      return;
    }
    timer_.cancel();
    sleeps_ = way_ == Way::detour;  // That may stall too.
    channel_.open(
        connection, [this] { way_ == Way::detour ? wake() : dial_after(redial_gap / 10); },
        way_ == Way::detour ? &detours_.note_taken(peer_) : nullptr);
  }
}

void Dialer::refuse(Connection& connection, const std::string& cause) {
  authentication_.refuse(log_field_, connection, cause);
  back_off();
}

void Dialer::give_up(const Connection& connection) {
  authentication_.failed(log_field_, connection);
  back_off();
}

}  // namespace tieline::node
