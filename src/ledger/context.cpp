#include "ledger/context.hpp"

#include <algorithm>
#include <bit>

namespace tieline::ledger {

using namespace std::chrono_literals;

Standing Context::standing() const {
  if (is_past_its_protocol()) {
    return Standing::superseded;
  }
  const std::uint64_t revision = log.amendment().revision();
  if (revision < membership.revision) {
    return Standing::early;
  }
  const bool same = revision == membership.revision && (revision == 0 || log.charter() == membership.charter);
  return same ? Standing::in_force : Standing::superseded;
}

std::vector<ReplicaId> Context::others() const {
  std::vector<ReplicaId> replicas = everyone;
  std::erase(replicas, self);
  return replicas;
}

std::vector<ReplicaId> Context::members_among(const google::protobuf::RepeatedPtrField<peer::Boot>& named) const {
  std::vector<ReplicaId> replicas;
  for (const peer::Boot& each : named) {
    if (const ReplicaId replica = replica_of(each); replica != self && membership.has(replica)) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

int Context::turn_of(ReplicaId replica, std::uint64_t shift) const {
  constexpr std::size_t first = 4;
  const std::size_t place = (std::ranges::lower_bound(everyone, replica) - everyone.begin() + shift) % everyone.size();
  // Far apart in the list, so that they do not fail together.
  return static_cast<int>(std::bit_width(place % (everyone.size() / first + 1)));
}

void Context::send(std::span<const ReplicaId> to, peer::LedgerMessage message) const {
  if (to.empty() || ended) {
    return;
  }
  message.set_format(wire_format);
  message.set_boot(raw(boot));
  message.set_position(log.position());
  message.set_chain(log.chain().bytes());
  message.set_protocol(protocols.spoken);
  message.set_newest_protocol(withholds_offer && message.has_present() ? protocols.spoken : protocols.offered);
  link.send(to, std::move(message));
}

void Context::count(std::string_view what) const {
  if (counted) {
    counted(what);
  }
}

void Context::observe_round_trip(Duration sample) {
  round_trip = (3 * round_trip + std::clamp<Duration>(sample, 1ms, longest_round_trip())) / 4;
}

}  // namespace tieline::ledger
