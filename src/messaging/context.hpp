#pragma once

#include <functional>
#include <set>
#include <string_view>

#include "base/federation.hpp"
#include "base/ports.hpp"
#include "proto/intra_center.pb.h"
#include "proto/round.pb.h"

namespace tieline::messaging {

/// Up to so many centers, a replica can afford to follow each of them closely.
inline constexpr int few_centers = 16;

/// What messaging knows of its replica.
struct Context {
  ReplicaId self;
  Membership membership;
  /// Of a snapshot. The longest waits are fractions of it.
  Duration deadline{};
  Runtime& runtime;
  Link<peer::RoundMessage>& peers;
  Link<center::IntraCenterMessage>& intra_center;
  /// False once a full disk has stopped the replica's ledger.
  std::function<bool()> has_room;
  /// Hears of events that operators count. It may be empty.
  std::function<void(std::string_view what)> counted;
  /// The centers whose replicas all run on one machine.
  std::set<CenterId> on_one_machine;

  /// Its replicas share their cores, so dividing its work would only have each prepare the area and fill its caches.
  /// The first that is fit does it all. Across a wide area each has its own share of the link, so they do divide it.
  [[nodiscard]] bool has_one_worker(CenterId center) const {
    return on_one_machine.contains(center) && !peers.reaches_far();
  }
  [[nodiscard]] bool has_many_centers() const { return std::ssize(membership.centers) > few_centers; }
  [[nodiscard]] const Center& center() const { return membership.at(self.center); }
};

}  // namespace tieline::messaging
