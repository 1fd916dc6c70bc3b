#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "node/identity/known_certificates.hpp"
#include "node/metrics.hpp"
#include "node/transport/clock_exchange.hpp"
#include "node/transport/detours.hpp"
#include "node/transport/peer_channel.hpp"

namespace tieline::node {

/// Reads the peers' clocks, and tells the peers of the most recent certificates.
///
/// A peer is told those of this center and of its own, and a sibling, or one that asks, is told all. So a replica that
/// has missed a retirement learns of it without the help of the center that made it.
class Notices {
 public:
  /// `channels` are those of the peer service.
  Notices(ReplicaId self, std::map<ReplicaId, PeerChannel>& channels, AgreedClock& clock,
          KnownCertificates& certificates, Detours& detours, Metrics& metrics);

  void connection_changed(ReplicaId peer, bool connected);
  /// Of the center's own service. A sibling's clock is then read before its word can make this replica healthy.
  void sibling_connection_changed(ReplicaId sibling, PeerChannel& channel);
  void receive(ReplicaId from, PeerChannel& channel, const wire::Notice& notice);
  void announce_certificates();
  /// For a replica that connects with few. It asks only once on each connection.
  void ask_for_all_certificates(ReplicaId hub);
  /// Likewise, about every second. It asks for the clocks of those that the hubs have newly `reached`, and now and then
  /// for all.
  void ask_for_others_clocks(ReplicaId hub, const std::function<bool(ReplicaId)>& reached);
  /// No connection or hub reaches it any more.
  void lost(ReplicaId peer) { clock_.note_disconnected(peer); }
  void tick();

 private:
  /// The certificates that wait to be sent to one peer. The next few go when it has answered, so that no frame is long.
  struct Untold {
    std::vector<std::string> certificates;
    std::vector<ReplicaId> others;  ///< Whose certificates wait too.
    bool awaits_answer = false;
    bool wants_all = false;
    bool is_asked_for_all = false;
  };

  [[nodiscard]] bool concerns(ReplicaId peer, ReplicaId certified) const;
  void pass_on(ReplicaId certified);
  void tell(ReplicaId peer, wire::Notice notice);
  [[nodiscard]] wire::Notice own_certificates() const;
  void report_clock();

  ReplicaId self_;
  std::map<ReplicaId, PeerChannel>& channels_;
  AgreedClock& clock_;
  ClockExchange clocks_;
  KnownCertificates& certificates_;
  Detours& detours_;
  Metrics& metrics_;
  std::map<ReplicaId, Untold> untold_;  ///< Of the peers that are connected.
  std::uint64_t ticks_ = 0;
  bool clock_is_wrong_ = false;
  bool others_clocks_are_due_ = false;
};

}  // namespace tieline::node
