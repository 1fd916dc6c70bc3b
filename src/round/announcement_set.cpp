#include "round/announcement_set.hpp"

#include <algorithm>

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

constexpr Duration urgent_period = 100ms;
constexpr Duration least_period = 500ms;
constexpr std::size_t asked_of_many = 8;

}  // namespace

AnnouncementSet::AnnouncementSet(Site& site, SnapshotId snapshot)
    : site_(site), snapshot_(snapshot), began_at_(site.runtime.now()), asked_at_(began_at_) {}

std::vector<CenterId> AnnouncementSet::unannounced() const {
  std::vector<CenterId> missing;
  for (const Center& center : site_.membership.centers) {
    if (!announcements_.contains(center.id)) {
      missing.push_back(center.id);
    }
  }
  return missing;
}

peer::RoundMessage AnnouncementSet::own_message() const {
  peer::RoundMessage message = about(snapshot_);
  *message.mutable_announcement() = announcements_.at(site_.self.center);
  return message;
}

void AnnouncementSet::announce(const peer::Announcement& own) {
  receive(site_.self.center, own);
  broadcast_.emplace(site_, own_message());
}

void AnnouncementSet::receive(CenterId center, const peer::Announcement& announcement) {
  if (announcement.settings() != site_.agreed_settings) {
    site_.outbox.count("dropped_for_settings");
    return;
  }
  if (announcements_.emplace(center, announcement).second && announcements_.size() == site_.membership.centers.size()) {
    pin_ = pin_stamp(snapshot_, announcements_);
  }
}

void AnnouncementSet::reset() {
  announcements_.clear();
  pin_.reset();
  broadcast_.reset();
  began_at_ = site_.runtime.now();
  asked_at_ = began_at_ - site_.liveness.stretched(least_period);
}

void AnnouncementSet::repeat_to(ReplicaId replica) {
  if (announcements_.contains(site_.self.center)) {
    site_.outbox.send(replica, own_message());
  }
}

void AnnouncementSet::tick(bool urgent) {
  const Instant now = site_.runtime.now();
  if (broadcast_) {
    broadcast_->tick();
  }
  if (pin_) {
    return;
  }
  urgent_since_ = urgent ? std::optional(urgent_since_.value_or(now)) : std::nullopt;
  const Duration least = site_.liveness.stretched(urgent ? urgent_period : least_period);
  if (now - asked_at_ < std::max(least, (now - urgent_since_.value_or(began_at_)) / 8)) {
    return;
  }
  asked_at_ = now;
  ++times_asked_;
  std::vector<ReplicaId> to;
  for (const CenterId center : unannounced()) {
    to.push_back({center, (site_.self.index + times_asked_) % site_.membership.at(center).replicas});
  }
  std::erase(to, site_.self);
  // While many have yet to submit, all would ask them all.
  if (!urgent && std::ssize(to) > messaging::few_centers) {
    std::ranges::rotate(to, to.begin() + static_cast<std::ptrdiff_t>(site_.runtime.random() % to.size()));
    to.resize(asked_of_many);
  }
  if (urgent) {  // Others have heard from these centers, so this replica may be isolated.
    for (const ReplicaId replica : to) {
      site_.liveness.watch(replica, urgent_period);
    }
  }
  peer::RoundMessage message = about(snapshot_);
  message.mutable_want_announcement();
  site_.outbox.send(to, std::move(message));
}

}  // namespace tieline::round
