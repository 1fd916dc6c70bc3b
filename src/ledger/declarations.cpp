#include "ledger/declarations.hpp"

#include <algorithm>
#include <utility>

namespace tieline::ledger {

bool Declarations::declare(peer::Absence absence) {
  if (own() != nullptr) {
    return false;
  }
  absence.set_center(raw(context_.self.center));
  absence.set_replica(context_.self.index);
  absence.set_follows(context_.log.last_word(context_.self));
  heard_[context_.self] = absence;
  if (context_.crowd() == 1) {
    peer::LedgerMessage message;
    *message.mutable_absence() = std::move(absence);
    context_.send(context_.others(), std::move(message));
  }
  return true;
}

void Declarations::hear(ReplicaId from, const peer::Absence& absence) {
  if (replica_of(absence) == from && absence.follows() >= heard_[from].follows()) {
    heard_[from] = absence;
  }
}

void Declarations::forget_outdated() {
  std::erase_if(heard_,
                [this](const auto& each) { return each.second.follows() < context_.log.last_word(each.first); });
}

const peer::Absence* Declarations::own() const {
  const auto found = heard_.find(context_.self);
  return found != heard_.end() && context_.log.admits(found->second) ? &found->second : nullptr;
}

bool Declarations::any_waits() const {
  return std::ranges::any_of(heard_, [this](const auto& each) { return context_.log.admits(each.second); });
}

peer::Absences Declarations::waiting() const {
  peer::Absences absences;
  for (const auto& [replica, absence] : heard_) {
    if (context_.log.admits(absence)) {
      *absences.add_declared() = absence;
    }
  }
  return absences;
}

}  // namespace tieline::ledger
