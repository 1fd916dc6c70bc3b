#pragma once

#include <boost/container/flat_map.hpp>
#include <utility>
#include <vector>

#include "node/transport/relay.hpp"

namespace tieline::node {

/// Passes envelopes on between replicas that have no connection of their own, and tells them whom it reaches.
///
/// Waking a replica costs far more than a short message does. So what many send to one leaves in one frame.
class Hub {
 public:
  /// Its rosters come `crowd` times more seldom while replicas connect.
  Hub(RelayPorts ports, std::span<const ReplicaId> peers, int crowd);

  /// Also when a new connection takes the place of another.
  void reach_changed(ReplicaId peer, Reach reach);
  void forward(ReplicaId from, wire::Parcel parcel);

 private:
  struct Spoke {
    Reach reach = Reach::none;
    std::uint64_t last_sequence = 0;
    bool awaits_receipt = false;
  };

  void release();
  void send_held();
  void confirm(ReplicaId peer, Spoke& spoke) const;
  void confirm_all();
  void announce_within(Duration delay, bool& is_planned);
  [[nodiscard]] Dispatch roster() const;

  RelayPorts ports_;
  int crowd_;
  boost::container::flat_map<ReplicaId, Spoke> spokes_;
  std::vector<std::pair<ReplicaId, Dispatch>> held_;
  bool release_is_planned_ = false;
  bool receipts_are_planned_ = false;
  bool roster_has_changed_ = false;
  bool gain_is_planned_ = false;
  bool loss_is_planned_ = false;
};

}  // namespace tieline::node
