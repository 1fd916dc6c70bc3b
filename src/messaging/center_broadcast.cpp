#include "messaging/center_broadcast.hpp"

#include <vector>

namespace tieline::messaging {

CenterBroadcast::CenterBroadcast(Messenger& messenger, peer::RoundMessage message)
    : messenger_(messenger), message_(std::move(message)) {
  const ReplicaId self = messenger.self;
  const Center& home = messenger.center();
  std::vector<ReplicaId> to = messenger.membership.replicas();
  std::erase_if(to, [&](ReplicaId replica) {
    return replica.center == home.id || messenger.has_many_centers() ||
           (self.index + replica.index) % home.replicas >= home.majority();
  });
  messenger.outbox.send(to, message_);
  tick();
}

std::uint32_t CenterBroadcast::sender_of(std::uint32_t share) const {
  const Center& home = messenger_.center();
  while (share != messenger_.self.index && !messenger_.liveness.fit({home.id, share})) {
    share = (share + 1) % home.replicas;
  }
  return share;
}

void CenterBroadcast::tick() {
  const Center& home = messenger_.center();
  for (std::uint32_t share = 0; messenger_.has_many_centers() && share < home.replicas; ++share) {
    if (sender_of(share) == messenger_.self.index && shares_sent_.insert(share).second) {
      std::vector<ReplicaId> to = messenger_.membership.replicas();
      // Those of a failed sibling's share may have failed with it, and will ask when they are back.
      std::erase_if(to, [&](ReplicaId replica) {
        return replica.center == home.id || replica.index % home.replicas != share ||
               (share != messenger_.self.index && !messenger_.outbox.connected(replica));
      });
      messenger_.outbox.send(to, message_);
    }
  }
}

}  // namespace tieline::messaging
