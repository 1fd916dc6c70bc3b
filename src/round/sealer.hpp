#pragma once

#include <map>
#include <string>
#include <vector>

#include "round/bundle.hpp"
#include "round/whole_result.hpp"

namespace tieline::round {

/// Gathers every center's manifest, and syncs exactly the answers that they name on a majority of this center.
class Sealer {
 public:
  Sealer(const Site& site, const Solve& solve, WholeResult& whole, Equivalents& equivalents)
      : site_(site), solve_(solve), whole_(whole), equivalents_(equivalents) {}

  void serve(const Duty& duty);

 private:
  /// The work for one choice of manifests.
  struct Job {
    std::vector<Duty> duties;
    Manifests manifests;
    bool relayed = false;  ///< Siblings get the manifests in place of the seal.
    std::optional<peer::Sealed> sealed;
  };

  void request_manifests(Job& job, const peer::WantSeal& wanted);
  Calls::Call call_to_delegate(Job& job, peer::WantManifests wanted);
  void take(Job& job, CenterId owner, std::shared_ptr<const peer::NamedManifest> manifest);
  void pack(Job& job);
  void store(Job& job, store::Bundle bundle);
  void respond(Job& job);

  const Site& site_;
  const Solve& solve_;
  WholeResult& whole_;
  Equivalents& equivalents_;
  std::map<std::string, Job> jobs_;  ///< By the digests asked for.
};

}  // namespace tieline::round
