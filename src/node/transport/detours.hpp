#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "node/metrics.hpp"
#include "node/transport/name_lookup.hpp"
#include "node/transport/peer_channel.hpp"
#include "node/transport/tunnel.hpp"

namespace tieline::node {

/// Goes round a lost route between two centers, through a replica of a third.
///
/// A replica that cannot dial a peer asks a few others for a ticket. One that is connected with that peer gives one,
/// and then joins the TCP connection that shows the ticket to a new one of its own. The two ends shake hands through
/// that tunnel as they do without it, so the third can neither read nor forge what passes.
class Detours {
 public:
  using Done = std::function<void(boost::system::error_code)>;

  /// `channels` are those of the peer service.
  Detours(boost::asio::io_context& loop, const NodeConfig& config, Metrics& metrics,
          std::map<ReplicaId, PeerChannel>& channels, int crowd);

  /// Connects the socket to the peer. One attempt at a time for each peer, which closing the socket may cut short.
  void connect(ReplicaId peer, std::shared_ptr<Connection> connection, Done done);
  /// Its handshake has succeeded. Gives the channel to its carrier.
  PeerChannel& note_taken(ReplicaId peer);
  /// Tells the end that dials, through others, that its connection is stalled.
  void report_stall(ReplicaId peer);
  /// One connection with that center has stalled. The idle ones would show a cut only when their turn came, one by one.
  void doubt_route(CenterId center);
  void connection_changed(ReplicaId peer, bool connected);
  void receive(ReplicaId from, const wire::Notice& notice);
  /// Whether the bytes that wait there are a ticket, and no handshake.
  [[nodiscard]] static bool shows_ticket(Connection& caller);
  /// The caller's connection is left with no socket, if its ticket is good.
  void admit(const std::shared_ptr<Connection>& caller, Task done);

 private:
  struct Search {
    std::shared_ptr<Connection> connection;
    Done done;
    boost::asio::steady_timer timer;
  };

  /// The replica that asked, and the one that it wants.
  using Ends = std::pair<ReplicaId, ReplicaId>;

  struct Passage {
    std::string ticket;  ///< Empty once it is used.
    std::weak_ptr<Tunnel> tunnel;
  };

  /// A few of neither center, whose connections are sound.
  std::vector<ReplicaId> draw_thirds(ReplicaId peer);
  void sound(CenterId center);
  void pass_on_stall(ReplicaId from, ReplicaId to);
  void offer(ReplicaId from, ReplicaId to);
  void follow(ReplicaId peer, ReplicaId through, const std::string& ticket);
  NameLookup& lookup_of(ReplicaId replica);

  boost::asio::io_context& loop_;
  const NodeConfig& config_;
  Metrics& metrics_;
  std::map<ReplicaId, PeerChannel>& channels_;
  int crowd_;
  std::map<ReplicaId, Instant> connected_since_;  ///< Of other centers' replicas.
  std::map<ReplicaId, NameLookup> lookups_;
  std::map<ReplicaId, Search> searches_;
  std::map<ReplicaId, ReplicaId> carriers_;  ///< By the peer at the other end.
  std::map<Ends, Passage> passages_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace tieline::node
