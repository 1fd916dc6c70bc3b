#include "ledger/quorum.hpp"

namespace tieline::ledger {

bool is_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& counts) {
  std::size_t centers = 0;
  for (const Center& center : membership.centers) {
    std::uint32_t replicas = 0;
    for (std::uint32_t index = 0; index < center.replicas; ++index) {
      replicas += counts({center.id, index}) ? 1 : 0;
    }
    centers += replicas >= center.majority() ? 1 : 0;
  }
  return 2 * centers > membership.centers.size();
}

bool is_cold_quorum(const Membership& membership, const std::function<Witness(ReplicaId)>& witness) {
  std::size_t whole_centers = 0;
  std::size_t usable_centers = 0;
  bool awaiting = false;
  for (const Center& center : membership.centers) {
    std::uint32_t used = 0;
    std::uint32_t empty = 0;
    for (std::uint32_t index = 0; index < center.replicas; ++index) {
      const Witness heard = witness({center.id, index});
      awaiting = awaiting || heard == Witness::awaited;
      used += heard == Witness::used_disk ? 1 : 0;
      empty += heard == Witness::empty_disk ? 1 : 0;
    }
    const bool whole = used + empty == center.replicas;
    whole_centers += whole ? 1 : 0;
    usable_centers += whole || used >= center.majority() ? 1 : 0;
  }
  const std::size_t centers = membership.centers.size();
  return 4 * whole_centers >= 3 * centers || (!awaiting && 2 * usable_centers > centers);
}

}  // namespace tieline::ledger
