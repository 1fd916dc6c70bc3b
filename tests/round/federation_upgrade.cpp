// What src/cli/node.cpp does at an activation, for the simulated federation.

#include "round/federation.hpp"

namespace tieline::round::testing {

void Federation::upgrade(ReplicaId id) {
  programs_[id].offered = programs_[id].spoken + 1;
  machine(id).restart();
}

bool Federation::connects(ReplicaId from, ReplicaId to) {
  if (programs_[from].spoken > programs_[to].spoken) {
    hand_back(to);
  }
  return programs_[from].spoken == programs_[to].spoken;
}

void Federation::hand_back(ReplicaId id) {
  constexpr Duration parting = 250ms;
  const auto become_successor = [this, id](const std::optional<center::LogCursor>& stored) {
    const ledger::Ledger& before = replica(id)->ledger();
    const bool inherits = before.bequeaths_seat();
    const ledger::BootId boot{before.seat_claim().boot};
    ledger::Lineage lineage = before.lineage();
    programs_[id].spoken = programs_[id].offered;
    world_.count("handed back");
    machine(id).restart();
    if (stored) {
      replica(id)->store().carry_on_from(*stored);
    }
    if (inherits) {
      replica(id)->ledger().inherit_seat(boot);
    }
    replica(id)->ledger().descend_from(std::move(lineage));
  };
  const auto is_same_run = [this, id, life = machine(id).life()] { return machine(id).life() == life; };
  world_.after(parting, [=, this] {
    if (is_same_run()) {
      replica(id)->store().hand_over([=, this](const std::optional<center::LogCursor>& stored) {
        world_.after({}, [=] { is_same_run() ? become_successor(stored) : void(); });
      });
    }
  });
}

}  // namespace tieline::round::testing
