#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "round/solve.hpp"

namespace tieline::round {

/// For the manifest of that name or, if it has no digest, for any. If that comes in parts, further calls follow.
Calls::Call call_for_manifest(const Solve& solve, CenterId owner, const peer::ManifestName& name, bool for_region,
                              std::function<void(std::shared_ptr<const peer::NamedManifest>)> done);

/// A delegate's part in sealing. It fetches each manifest once, and gives every member its own side of it.
class ManifestRelay {
 public:
  explicit ManifestRelay(const Solve& solve) : solve_(solve) {}

  void serve(const Duty& duty);

 private:
  using Fetched = Later<peer::NamedManifest>;

  /// Adds the call for it, unless that has been made.
  Fetched& fetch(CenterId owner, const peer::ManifestName& name, std::vector<Calls::Call>& calls);

  const Solve& solve_;
  std::map<std::pair<CenterId, std::string>, Fetched> fetched_;  ///< By owner, and by the digest that was asked for.
};

}  // namespace tieline::round
