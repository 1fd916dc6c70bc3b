#pragma once

// A replica that has missed every other center's change of authority can verify nobody who could vouch for its sibling.
// So a center's approval of such a change is signed with a key from before it, and the sibling hands that over.

#include <optional>
#include <string>
#include <vector>

#include "node/identity/known_certificates.hpp"
#include "proto/ledger.pb.h"

namespace tieline::node {

/// Nothing if `next` leaves this center's authorities as they are.
std::optional<peer::Endorsement> endorse(const NodeConfig& config, const FederationConfig& next);

/// The authorities that rest on an endorsement alone. One replica's key is enough to make one, so a certificate from
/// them is good only for what that key could do itself: to vouch. It never gets a connection.
class EndorsedAuthorities {
 public:
  /// Both must outlive it.
  EndorsedAuthorities(const NodeConfig& config, KnownCertificates& certificates)
      : config_(config), certificates_(certificates) {}

  /// True if it is new, and signed by a replica of another center whose word this one would take.
  bool add(const peer::Endorsement& endorsement);
  [[nodiscard]] std::optional<ReplicaId> identify(const std::string& certificate_pem) const;

 private:
  const NodeConfig& config_;
  KnownCertificates& certificates_;
  std::vector<FederationConfig> endorsed_;  ///< Each has one center.
};

}  // namespace tieline::node
