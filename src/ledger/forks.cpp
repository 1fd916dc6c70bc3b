#include "ledger/forks.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "ledger/quorum.hpp"

namespace tieline::ledger {
namespace {

/// Time enough to connect to the replicas that are running, and to compare with them.
constexpr Duration time_to_object = std::chrono::seconds(2);

}  // namespace

void Forks::hear(ReplicaId from, const peer::LedgerMessage& message) {
  const BootId boot{message.boot()};
  const Slot position = message.position();
  if (message.has_other_history()) {
    if (BootId{message.other_history()} == context_.boot) {
      add(from, boot);
    }
  } else if (position == 0) {
    hear_empty(from, boot);
  } else if (position == context_.log.position() ||
             (position < context_.log.position() && (message.has_fetch() || message.has_hello() || differs(from)))) {
    compared(from, boot, message.chain() == context_.log.chain_at(position).bytes());
  }
}

/// If a quorum is empty the federation is new, and a history on a disk of unknown provenance is left over from another.
void Forks::hear_empty(ReplicaId replica, BootId boot) {
  forget(replica, boot);
  empty_[replica] = boot;
  if (provenance_ == Provenance::unknown && context_.log.position() > 0 && !agrees_with_quorum() &&
      is_quorum(context_.membership, [this](ReplicaId each) { return empty_.contains(each); })) {
    for (const auto& [each, its_boot] : empty_) {
      if (!differs(each, its_boot)) {
        compared(each, its_boot, false);
      }
    }
  }
}

bool Forks::agrees(ReplicaId replica, bool if_empty) const {
  return replica == context_.self ||
         (!differs(replica) && (agreeing_.contains(replica) || (if_empty && empty_.contains(replica))));
}

bool Forks::agrees_with_quorum() const {
  return is_quorum(context_.membership,
                   [this](ReplicaId replica) { return agrees(replica, provenance_ == Provenance::own); });
}

bool Forks::agrees_with_center() const {
  const auto count = [this](bool if_empty) {
    return std::ranges::count_if(context_.membership.replicas_of(context_.self.center),
                                 [&](ReplicaId replica) { return agrees(replica, if_empty); });
  };
  // A stray and an emptied sibling are no majority, unless an operator accepts that.
  const Center& center = context_.membership.at(context_.self.center);
  return context_.runtime.now() - began_ >= time_to_object &&
         (count(context_.override_given) >= center.majority() ||
          count(provenance_ == Provenance::own) == center.replicas);
}

void Forks::compared(ReplicaId replica, BootId boot, bool same) {
  if (!same) {
    context_.count("ledger_message_refused");
    peer::LedgerMessage message;
    message.set_other_history(raw(boot));
    context_.send(replica, std::move(message));
    add(replica, boot);
  } else {
    agreeing_.insert(replica);
    empty_.erase(replica);
    forget(replica, boot);
  }
}

void Forks::forget(ReplicaId replica, BootId boot) {
  // A late message of the same boot may be from before the fork.
  if (const auto found = differing_.find(replica); found != differing_.end() && found->second != boot) {
    differing_.erase(found);
    review();
  }
}

std::vector<ReplicaId> Forks::differing() const {
  const auto replicas = std::views::keys(differing_);
  return {replicas.begin(), replicas.end()};
}

void Forks::add(ReplicaId replica, BootId boot) {
  agreeing_.erase(replica);
  if (!differing_.insert_or_assign(replica, boot).second) {
    return;
  }
  spdlog::error("event=other_history center={} replica={}", context_.membership.name_of(replica.center), replica.index);
  if (differing_.size() == 1) {
    peer::LedgerMessage comparison;
    comparison.mutable_fetch();
    context_.send(context_.others(), std::move(comparison));
  }
  review();
}

void Forks::review() {
  context_.forked = std::ranges::any_of(context_.membership.centers, [this](const Center& center) {
    return std::ranges::count(std::views::keys(differing_), center.id, &ReplicaId::center) >= center.majority();
  });
  changed_();
}

}  // namespace tieline::ledger
