#include "round/pin.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/digest.hpp"

namespace tieline::round {
namespace {

constexpr int rank_bits = 16;

}  // namespace

std::string settings_digest(const Membership& membership, const Settings& settings) {
  std::string text = fmt::format("revision {} slack {} q_limits {} deadline {} cycle {}", membership.revision,
                                 raw(settings.physics.slack), settings.physics.q_limits, settings.deadline.count(),
                                 settings.cycle.count());
  text += settings.physics.settles ? " settle" : "";
  for (const Center& center : membership.centers) {
    text += fmt::format(" center {} of {}", raw(center.id), center.replicas);
  }
  for (const CenterId center : settings.precedence) {
    text += fmt::format(" then {}", raw(center));
  }
  return Digest::of(text).bytes();
}

peer::Stamp pin_stamp(SnapshotId snapshot, const Announcements& announcements) {
  std::string text = fmt::format("snapshot {}", raw(snapshot));
  for (const auto& [center, announcement] : announcements) {
    const std::string bytes = announcement.SerializeAsString();
    text += fmt::format(" center {} {} {}", raw(center), bytes.size(), bytes);
  }
  peer::Stamp stamp;
  stamp.set_snapshot(raw(snapshot));
  stamp.set_pin(Digest::of(text).bytes());
  return stamp;
}

peer::Stamp pin_stamp(const peer::Stamp& stamp) {
  peer::Stamp pinned = stamp;
  pinned.clear_attempt();
  pinned.clear_base();
  return pinned;
}

bool better_base(const peer::Stamp& left, const peer::Stamp& right) {
  return left.attempt() != right.attempt() ? left.attempt() > right.attempt() : left.base() > right.base();
}

std::uint64_t generation(const peer::Stamp& stamp) {
  return stamp.attempt() >> rank_bits;
}

std::uint64_t next_attempt(const peer::Stamp& stamp, std::uint32_t rank) {
  return (generation(stamp) + 1) << rank_bits | rank;
}

std::vector<ReplicaId> rendezvous_order(SnapshotId snapshot, const Membership& membership) {
  std::map<Digest, ReplicaId> by_weight;
  for (const ReplicaId replica : membership.replicas()) {
    by_weight[Digest::of(fmt::format("{} {} {}", raw(snapshot), raw(replica.center), replica.index))] = replica;
  }
  std::vector<ReplicaId> order;
  order.reserve(by_weight.size());
  for (const auto& [weight, replica] : by_weight) {
    order.push_back(replica);
  }
  return order;
}

}  // namespace tieline::round
