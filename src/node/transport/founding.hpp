#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/settings/federation_config.hpp"
#include "node/transport/greeter.hpp"
#include "proto/frame.pb.h"

namespace tieline::node {

/// For each difference, the peers that have it, such as "north/0, south/2".
std::map<std::string, std::string> names_by_difference(const std::map<ReplicaId, std::string>& differences,
                                                       const FederationConfig& federation);

/// The ledger has every charter but the first, so replicas compare that one as they greet. With other settings they
/// could solve nothing together, and with other members they would count quorums that need not meet.
///
/// Other addresses keep out only a center that has never taken part, since release 0.7.0 let such charters run
/// together.
class Founding {
 public:
  /// `federation` must outlive it.
  explicit Founding(const FederationConfig& federation);

  void declare(wire::Greeting& greeting) const;
  /// Why the peer is refused, if both are at revision 0 and differ. It is remembered until that peer's next greeting.
  std::optional<std::string> compare(ReplicaId peer, const wire::Greeting& greeting, const Greeter& greeter);
  /// One sentence for each way in which peers differ.
  [[nodiscard]] std::vector<std::string> disputes() const;

 private:
  /// Empty if they are the same.
  [[nodiscard]] std::string compare_addresses(const wire::Greeting& greeting) const;

  const FederationConfig& federation_;
  std::vector<std::string> terms_;
  std::vector<std::uint32_t> addresses_;  ///< A fingerprint for each center.
  std::map<ReplicaId, std::string> other_addresses_;
  std::map<ReplicaId, std::string> differences_;
};

}  // namespace tieline::node
