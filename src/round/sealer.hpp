#pragma once

#include <map>
#include <string>
#include <vector>

#include "round/solve.hpp"

namespace tieline::round {

/// Gathers every center's manifest, and syncs exactly the answers that they name on a majority of this center.
class Sealer {
 public:
  explicit Sealer(const Solve& solve) : solve_(solve) {}

  void serve(const Duty& duty);

 private:
  /// The work for one choice of manifests.
  struct Job {
    std::vector<Duty> duties;
    solver::PerCenter<std::shared_ptr<const peer::NamedManifest>> manifests;
    std::optional<peer::Sealed> sealed;
  };

  void request_manifests(Job& job, const peer::WantSeal& wanted);
  void gather_details(Job& job);
  void pack(Job& job, Details::Held details);
  void store(Job& job, store::Bundle bundle);
  void respond(Job& job);

  const Solve& solve_;
  std::map<std::string, Job> jobs_;  ///< By the digests asked for.
};

}  // namespace tieline::round
