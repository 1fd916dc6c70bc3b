#pragma once

#include <boost/container/flat_map.hpp>

#include "messaging/context.hpp"

namespace tieline::messaging {

/// Which centers lie behind a link that overflows. A center's replicas share that link, and any of its connections may
/// stall for seconds while the others flow. One replica's lateness then says nothing about its siblings, and work
/// that is repeated at one of them only adds to the link's load.
///
/// A slow or cut-off minority never counts, since it takes late replies from a majority. If several centers are
/// congested, the cause may be this replica's own link or the load of all, and every center counts as congested.
class Congestion {
 public:
  explicit Congestion(const Context& context) : context_(context) {}

  /// It has replied later than one lost packet explains, though its siblings saw nothing wrong.
  void note_late_reply(ReplicaId replica);
  void note_end_of_snapshot() { has_seen_load_ = true; }
  [[nodiscard]] bool reaches(CenterId center) const;
  /// In a replica's first snapshot, whole equivalents cross, and nothing is known of the links.
  [[nodiscard]] bool is_ruled_out(CenterId center) const;

 private:
  [[nodiscard]] bool may_reach(CenterId center) const;

  const Context& context_;
  bool has_seen_load_ = false;
  boost::container::flat_map<ReplicaId, Instant> late_until_;
  boost::container::flat_map<CenterId, Instant> congested_until_;
  Instant all_congested_until_ = Instant::min();
};

}  // namespace tieline::messaging
