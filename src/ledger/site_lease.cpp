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

bool SiteLease::is_held() const {
  return context_.runtime.now() < held_until_ || backups().empty();
}

bool SiteLease::counts(ReplicaId sibling, Slot position) const {
  const rows::Declared& declared = context_.log.declared(sibling);
  const bool awaits_old_leases = declared.ousted_slot() > context_.log.declared(context_.self).ousted_slot() &&
                                 !declared.caught_up_once() &&
                                 context_.runtime.now() < last_given_before_ + surely_over_after;
  // An ousted process ends as soon as it learns of that, so only its successor can be past that slot.
  return is_held() && position >= declared.ousted_slot() && !awaits_old_leases;
}

void SiteLease::decided(const peer::Record& record) {
  if (record.has_takeover() && CenterId{record.takeover().center()} == context_.self.center) {
    last_given_before_ = context_.runtime.now();
  }
}

void SiteLease::tick(bool enrolled) {
  const std::set<ReplicaId> site = backups();
  if (site.empty()) {
    return;
  }
  const Instant now = context_.runtime.now();
  const bool asks_all =
      enrolled && now + lease_length - all_asked_after > held_until_ && ++ticks_ % ticks_between_asking_all == 0;
  std::vector<ReplicaId> to = asks_all ? context_.everyone : std::vector(site.begin(), site.end());
  std::erase_if(to, [this](ReplicaId replica) { return !context_.membership.has(replica); });
  peer::LedgerMessage request;
  request.mutable_lease_wanted()->set_boot(raw(context_.boot));
  request.mutable_lease_wanted()->set_asked_at_us(now.time_since_epoch() / 1us);
  context_.send(to, std::move(request));
}

// After an amendment, the asker would count the quorum wrongly.
bool SiteLease::may_give(ReplicaId to, Slot position) const {
  const peer::Record& accepted = context_.log.votes().accepted().record();
  return position >= std::max(context_.log.declared(to).ousted_slot(), context_.log.amended_slot()) &&
         !accepted.has_approval() && CenterId{accepted.takeover().center()} != to.center;
}

void SiteLease::hear(ReplicaId from, const peer::LedgerMessage& message, bool enrolled) {
  if (message.has_lease_wanted() && enrolled && may_give(from, message.position())) {
    peer::LedgerMessage grant;
    *grant.mutable_lease() = message.lease_wanted();
    context_.send(from, std::move(grant));
  } else if (message.has_lease() && BootId{message.lease().boot()} == context_.boot &&
             message.lease().asked_at_us() >= 0 &&
             message.lease().asked_at_us() <= context_.runtime.now().time_since_epoch() / 1us) {
    take(from, Instant(std::chrono::microseconds(message.lease().asked_at_us())));
  }
}

void SiteLease::take(ReplicaId from, Instant asked_at) {
  given_[from] = std::max(given_[from], asked_at);
  if (asked_at + lease_length <= held_until_) {
    return;
  }
  const auto has_given = [&](ReplicaId replica) { return given_.contains(replica) && given_.at(replica) >= asked_at; };
  const bool by_backups = std::ranges::all_of(backups(), has_given);
  if (by_backups || is_quorum(context_.membership, has_given)) {
    context_.count(by_backups ? "lease_from_the_backup_site" : "lease_from_a_quorum");
    held_until_ = asked_at + lease_length;
  }
}

}  // namespace tieline::ledger
