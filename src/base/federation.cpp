#include "base/federation.hpp"

#include <algorithm>
#include <iterator>

#include "base/check.hpp"

namespace tieline {

const Center* Membership::find(CenterId id) const {
  const auto found = std::ranges::lower_bound(centers, id, {}, &Center::id);
  return found == centers.end() || found->id != id ? nullptr : &*found;
}

bool Membership::has(ReplicaId replica) const {
  const Center* center = find(replica.center);
  return center != nullptr && replica.index < center->replicas;
}

const Center& Membership::at(CenterId id) const {
  const Center* center = find(id);
  check(center != nullptr, "the center is a member");
  return *center;
}

std::string Membership::name_of(CenterId id) const {
  if (const Center* member = find(id)) {
    return member->name;
  }
  const auto left = std::ranges::find(former, id, &Center::id);
  return left != former.end() ? left->name : "center-" + std::to_string(raw(id));
}

std::vector<ReplicaId> Membership::replicas() const {
  std::vector<ReplicaId> all;
  for (const Center& center : centers) {
    std::ranges::copy(replicas_of(center.id), std::back_inserter(all));
  }
  return all;
}

std::vector<ReplicaId> Membership::replicas_of(CenterId id) const {
  std::vector<ReplicaId> all(at(id).replicas);
  for (std::uint32_t index = 0; index < all.size(); ++index) {
    all[index] = {id, index};
  }
  return all;
}

}  // namespace tieline
