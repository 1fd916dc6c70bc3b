#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <random>
#include <string>

#include "node/transport/admission.hpp"
#include "node/transport/authentication.hpp"
#include "node/transport/detours.hpp"
#include "node/transport/handshake_gate.hpp"
#include "node/transport/name_lookup.hpp"
#include "node/transport/peer_channel.hpp"

namespace tieline::node {

/// Keeps a channel supplied with a connection whose other end is `peer`, vouched for by the peer's own center.
///
/// Only the lower of two replicas opens connections. The higher one's dialer only knocks while it has none: at a
/// sibling to learn whether it has stopped or is out of reach, and at other centers to be dialled, or without a quorum
/// to hear whether its own has left. While another center's address does not answer, or its connection is stalled, a
/// second dialer goes round through a third center. The first goes on trying, and its connection takes the detour's
/// place.
class Dialer {
 public:
  /// Shared by a replica's dialers. Opening a connection costs little, but hundreds at once overflow queues on the way.
  struct Gates {
    Gates(boost::asio::io_context& loop, std::size_t peers)
        : tcp(loop, 4 * HandshakeGate::width_for(peers)), tls(loop, HandshakeGate::width_for(peers)) {}

    HandshakeGate tcp;
    HandshakeGate tls;
  };

  /// Of a connection.
  enum class Need : std::uint8_t {
    none,    ///< The dialer goes to sleep.
    shared,  ///< The peer sees it too.
    own,     ///< The peer learns of it only by a knock.
  };

  enum class Way : bool { direct, detour };

  Dialer(boost::asio::io_context& loop, Authentication& authentication, Admission& admission, Gates& gates,
         Detours& detours, const NodeConfig& config, ReplicaId peer, wire::Service service, PeerChannel& channel,
         std::function<Need()> need, Way way = Way::direct);

  void wake();

 private:
  [[nodiscard]] const Address& address() const { return federation_.cards.at(peer_.center).replicas.at(peer_.index); }
  [[nodiscard]] bool asks_for_welcome() const { return only_knocks_ && service_ == wire::SERVICE_PEER; }
  [[nodiscard]] bool has_no_need_to_knock() const;
  void dial();
  void connect();
  void go_round();
  void go_round_unless_answered();
  void wake_detour();
  void limit(const std::shared_ptr<Connection>& connection, Duration time);
  void in_turn(HandshakeGate& gate, Task step);
  void shake_hands(const std::shared_ptr<Connection>& connection);
  void greet(const std::shared_ptr<Connection>& connection);
  void take_reply(const std::shared_ptr<Connection>& connection, const wire::Greeting& reply, bool knocked);
  void refuse(Connection& connection, const std::string& cause);
  void give_up(const Connection& connection);
  /// After a handshake that came to nothing.
  void back_off();
  void try_again();
  void end_turn();
  void dial_after(Duration delay);

  boost::asio::io_context& loop_;
  Authentication& authentication_;
  Admission& admission_;
  Gates& gates_;
  Detours& detours_;
  const NodeConfig& config_;
  const FederationConfig& federation_ = config_.federation;
  CenterId own_center_ = config_.self.center;
  ReplicaId peer_;
  std::string log_field_;
  bool only_knocks_;
  wire::Service service_;
  PeerChannel& channel_;
  std::function<Need()> need_;
  Way way_;
  bool sleeps_ = false;
  bool is_unanswered_ = false;  ///< No attempt has got as far as a handshake since the last that did.
  boost::asio::steady_timer patience_;
  std::unique_ptr<Dialer> detour_;
  boost::asio::steady_timer timer_;  ///< Limits an attempt, or the pause after one.
  NameLookup lookup_;
  HandshakeGate::Done turn_;
  std::int64_t timeouts_ = 0;
  int failures_ = 0;  ///< Of handshakes, in a row.
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace tieline::node
