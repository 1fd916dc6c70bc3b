#include "ledger/site_lease.hpp"

#include <algorithm>
#include <vector>

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

/// It outlasts the seconds that a failure of the backup site, or of a route, takes to be got round.
constexpr Duration lease_length = 12s;
/// The clocks of two sites may run at different rates.
constexpr Duration surely_over_after = lease_length + 1s;
/// The backup site is asked at every tick. Asking all costs too much for that.
constexpr Duration all_asked_after = 2500ms;
constexpr int ticks_between_asking_all = 2;

}  // namespace

std::set<ReplicaId> SiteLease::backups() const {
  std::set<ReplicaId> all;
  const auto add = [&](const auto& site) {
    if (std::ranges::count(site, context_.self.index) == 0) {
      for (const std::uint32_t index : site) {
        all.insert({context_.self.center, index});
      }
    }
  };
  add(context_.backups);
  add(context_.log.declared(context_.self).absence().backups());
  return all;
}

bool SiteLease::counts(ReplicaId sibling, Slot position) const {
  const rows::Declared& declared = context_.log.declared(sibling);
  const bool awaits_old_leases = declared.ousted_slot() > context_.log.declared(context_.self).ousted_slot() &&
                                 !declared.caught_up_once() &&
                                 context_.runtime.since_boot() < last_given_before_ + surely_over_after;
  // An ousted process ends as soon as it learns of that, so only its successor can be past that slot.
  return is_held() && position >= declared.ousted_slot() && !awaits_old_leases;
}

void SiteLease::decided(const peer::Record& record) {
  if (record.has_takeover() && CenterId{record.takeover().center()} == context_.self.center) {
    last_given_before_ = context_.runtime.since_boot();
  }
}

void SiteLease::tick(bool enrolled) {
  const std::set<ReplicaId> site = backups();
  if (site.empty()) {
    return;
  }
  const Duration now = context_.runtime.since_boot();
  const bool asks_all =
      enrolled && now + lease_length - all_asked_after > held_until_ && ++ticks_ % ticks_between_asking_all == 0;
  peer::LedgerMessage request;
  request.mutable_lease_wanted()->set_boot(raw(context_.boot));
  request.mutable_lease_wanted()->set_asked_at_us(now / 1us);
  if (asks_all) {
    std::vector<ReplicaId> rest = context_.everyone;
    std::erase_if(rest, [&](ReplicaId replica) { return site.contains(replica); });
    context_.send(rest, request);
  }
  for (const ReplicaId backup : site) {
    if (context_.membership.has(backup)) {
      request.mutable_lease_wanted()->set_vouches_for(now < held_until_ ? raw(survey_.last_boot(backup)) : 0);
      context_.send(backup, request);
    }
  }
}

// After an amendment, the asker would count the quorum wrongly.
bool SiteLease::may_give(ReplicaId to, Slot position) const {
  const peer::Record& accepted = context_.log.votes().accepted().record();
  return position >= std::max(context_.log.declared(to).ousted_slot(), context_.log.amended_slot()) &&
         !accepted.has_approval() && CenterId{accepted.takeover().center()} != to.center;
}

// The sibling's word covers only the takeovers after its own position. And only a start on the machine of the last
// seated boot shows that this has ended.
bool SiteLease::vouches(ReplicaId from, const peer::LedgerMessage& request) const {
  return from.center == context_.self.center && BootId{request.lease_wanted().vouches_for()} == context_.boot &&
         request.position() <= context_.log.position() && may_give(from, request.position()) &&
         context_.machine_seated_at > 0 && context_.machine_seated_at == context_.log.seat(context_.self).since;
}

void SiteLease::hear(ReplicaId from, const peer::LedgerMessage& message, bool enrolled) {
  if (message.has_lease()) {
    take(from, message);
    return;
  }
  is_vouched_for_ = is_vouched_for_ || vouches(from, message);
  const bool by_vouching = !enrolled && is_vouched_for_ && context_.in_force() && from.center == context_.self.center;
  if ((enrolled || by_vouching) && may_give(from, message.position())) {
    peer::LedgerMessage grant;
    *grant.mutable_lease() = message.lease_wanted();
    grant.mutable_lease()->set_by_vouching(by_vouching);
    context_.send(from, std::move(grant));
  }
}

void SiteLease::take(ReplicaId from, const peer::LedgerMessage& grant) {
  const std::int64_t asked_at_us = grant.lease().asked_at_us();
  // A giver that has yet to learn of its replica's last seat may have been replaced, by a process that takes over.
  if (BootId{grant.lease().boot()} != context_.boot || asked_at_us < 0 ||
      asked_at_us > context_.runtime.since_boot() / 1us || grant.position() < context_.log.seat(from).since) {
    return;
  }
  const Duration asked_at = std::chrono::microseconds(asked_at_us);
  given_[from] = std::max(given_[from], asked_at);
  if (!grant.lease().by_vouching()) {
    given_from_a_seat_[from] = std::max(given_from_a_seat_[from], asked_at);
  }
  if (asked_at + lease_length <= held_until_) {
    return;
  }
  const auto is_in = [asked_at](const std::map<ReplicaId, Duration>& given) {
    return [&given, asked_at](ReplicaId replica) { return given.contains(replica) && given.at(replica) >= asked_at; };
  };
  const bool by_backups = std::ranges::all_of(backups(), is_in(given_));
  if (by_backups || is_quorum(context_.membership, is_in(given_from_a_seat_))) {
    context_.count(by_backups ? "lease_from_the_backup_site" : "lease_from_a_quorum");
    held_until_ = asked_at + lease_length;
  }
}

}  // namespace tieline::ledger
