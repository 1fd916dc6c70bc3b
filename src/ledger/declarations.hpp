#pragma once

#include <map>

#include "ledger/context.hpp"

namespace tieline::ledger {

/// The declarations that wait for a slot. A proposer includes all that it has heard, so
/// that a failure in every center at once costs a slot or two, not a duel for dozens.
class Declarations {
 public:
  explicit Declarations(const Context& context) : context_(context) {}

  /// False while this replica's last one waits. It tells everyone, unless they are a crowd.
  bool declare(peer::Absence absence);
  void hear(ReplicaId from, const peer::Absence& absence);
  void forget_outdated();
  /// Null unless one of this replica's own waits.
  [[nodiscard]] const peer::Absence* own() const;
  /// Those that the rules admit in the open slot.
  [[nodiscard]] peer::Absences waiting() const;
  [[nodiscard]] bool any_waits() const;

 private:
  const Context& context_;
  std::map<ReplicaId, peer::Absence> heard_;
};

}  // namespace tieline::ledger
