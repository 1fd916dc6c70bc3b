#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/ids.hpp"
#include "ledger/ledger.hpp"
#include "proto/ledger.pb.h"

namespace tieline::ledger {

inline ReplicaId replica_of(const peer::Boot& boot) {
  return {CenterId{boot.center()}, boot.replica()};
}

inline ReplicaId replica_of(const peer::Absence& absence) {
  return {CenterId{absence.center()}, absence.replica()};
}

inline peer::Boot encode_boot(ReplicaId replica, BootId id) {
  peer::Boot boot;
  boot.set_center(raw(replica.center));
  boot.set_replica(replica.index);
  boot.set_id(raw(id));
  return boot;
}

/// Even rounds are for urgent records, so the first ballot for one outranks the first for a record that can wait.
inline bool is_urgent(const peer::Ballot& ballot) {
  return ballot.round() % 2 == 0;
}

/// Ballots compare by their ranks. An unset ballot ranks below all others.
inline auto rank(const peer::Ballot& ballot) {
  return std::tuple(ballot.cold(), ballot.round(), replica_of(ballot.proposer()), ballot.proposer().id());
}

}  // namespace tieline::ledger
