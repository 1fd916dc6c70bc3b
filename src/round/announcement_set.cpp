#include "round/announcement_set.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

constexpr Duration urgent_period = 100ms;
constexpr Duration least_period = 500ms;
constexpr std::size_t asked_of_many = 8;
constexpr std::size_t watched_of_many = 2;

}  // namespace

AnnouncementSet::AnnouncementSet(messaging::Messenger& messenger, const std::string& agreed_settings,
                                 SnapshotId snapshot)
    : messenger_(messenger),
      agreed_settings_(agreed_settings),
      snapshot_(snapshot),
      began_at_(messenger.runtime.now()),
      asked_at_(began_at_) {}

std::vector<CenterId> AnnouncementSet::unannounced() const {
  std::vector<CenterId> missing;
  for (const Center& center : messenger_.membership.centers) {
    if (!announcements_.contains(center.id)) {
      missing.push_back(center.id);
    }
  }
  return missing;
}

peer::RoundMessage AnnouncementSet::own_message() const {
  peer::RoundMessage message = messaging::about(snapshot_);
  *message.mutable_announcement() = announcements_.at(messenger_.self.center);
  return message;
}

void AnnouncementSet::announce(peer::Announcement own, bool can_wait) {
  own.set_settings(agreed_settings_);
  receive(messenger_.self.center, own);
  if (!can_wait || is_released_) {
    release();
  }
}

void AnnouncementSet::release() {
  is_released_ = true;
  if (is_withheld()) {
    broadcast_.emplace(messenger_, own_message());
  }
}

void AnnouncementSet::receive(CenterId center, const peer::Announcement& announcement) {
  if (announcement.settings() != agreed_settings_) {
    messenger_.outbox.count("dropped_for_settings");
    return;
  }
  if (center != messenger_.self.center) {
    first_heard_at_ = std::min(first_heard_at_, messenger_.runtime.now());
  }
  if (announcements_.emplace(center, announcement).second &&
      announcements_.size() == messenger_.membership.centers.size()) {
    pin_ = pin_stamp(snapshot_, announcements_);
  }
}

void AnnouncementSet::ask_at_next_tick() {
  asked_at_ = messenger_.runtime.now() - messenger_.liveness.stretched(least_period);
}

void AnnouncementSet::repeat_to(ReplicaId replica) {
  if (announcements_.contains(messenger_.self.center)) {
    messenger_.outbox.send(replica, own_message());
  }
}

void AnnouncementSet::tick(bool urgent, bool may_ask, bool is_one_of_many) {
  const Instant now = messenger_.runtime.now();
  if (broadcast_) {
    broadcast_->tick();
  }
  if (is_withheld() && !urgent) {
    asked_at_ = now;
  }
  if (pin_ || !(urgent || may_ask)) {
    return;
  }
  urgent_since_ = urgent ? std::optional(urgent_since_.value_or(now)) : std::nullopt;
  const Duration least = messenger_.liveness.stretched(urgent ? urgent_period : least_period);
  if (now - asked_at_ < std::max(least, (now - urgent_since_.value_or(began_at_)) / 8)) {
    return;
  }
  asked_at_ = now;
  ++times_asked_;
  std::vector<ReplicaId> to;
  for (const CenterId center : unannounced()) {
    to.push_back({center, (messenger_.self.index + times_asked_) % messenger_.membership.at(center).replicas});
  }
  std::erase(to, messenger_.self);
  // While many have yet to submit, all would ask them all. One that lacks its own center's could not use the answers.
  if (!urgent && std::ssize(to) > messaging::few_centers && is_one_of_many &&
      !announcements_.contains(messenger_.self.center)) {
    std::erase_if(to, [this](ReplicaId replica) { return replica.center != messenger_.self.center; });
  }
  if (!urgent && std::ssize(to) > messaging::few_centers) {
    std::ranges::rotate(to, to.begin() + static_cast<std::ptrdiff_t>(messenger_.runtime.random() % to.size()));
    to.resize(asked_of_many);
  }
  if (urgent) {  // Others have heard from these centers, so this replica may be isolated.
    for (const ReplicaId replica : to | std::views::take(messenger_.has_many_centers() ? watched_of_many : to.size())) {
      messenger_.liveness.watch(replica, urgent_period);
    }
  }
  peer::RoundMessage message = messaging::about(snapshot_);
  message.mutable_want_announcement();
  messenger_.outbox.send(to, std::move(message));
}

}  // namespace tieline::round
