#include "round/announcement_set.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

constexpr Duration urgent_period = 100ms;
constexpr Duration least_period = 500ms;
/// While some are missing, the gatherer passes the others on so often.
constexpr Duration gathering_period = 1s;
constexpr std::size_t asked_of_many = 8;
constexpr std::size_t watched_of_many = 2;

}  // namespace

AnnouncementSet::AnnouncementSet(messaging::Messenger& messenger, const std::string& agreed_settings,
                                 SnapshotId snapshot, std::span<const ReplicaId> order)
    : messenger_(messenger),
      agreed_settings_(agreed_settings),
      snapshot_(snapshot),
      order_(order),
      began_at_(messenger.runtime.now()),
      asked_at_(began_at_ + (are_gathered() ? gathering_period : Duration())),
      passed_on_at_(began_at_) {}

bool AnnouncementSet::are_gathered() const {
  return messenger_.has_many_centers() && !messenger_.peers.reaches_far();
}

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

peer::RoundMessage AnnouncementSet::message_with(const std::vector<CenterId>& centers) const {
  peer::RoundMessage message = messaging::about(snapshot_);
  for (const CenterId center : centers) {
    message.mutable_announcements()->add_centers(raw(center));
    *message.mutable_announcements()->add_each() = announcements_.at(center);
  }
  return message;
}

// Every replica tells every replica of the gatherer, so no minority on either side holds it up.
void AnnouncementSet::announce(peer::Announcement own) {
  own.set_settings(agreed_settings_);
  receive(messenger_.self.center, own);
  peer::RoundMessage message = own_message();
  messenger_.outbox.send(messenger_.outbox.siblings(), message);
  if (!are_gathered()) {
    broadcasts_.emplace_back(messenger_, std::move(message));
    return;
  }
  const auto first = std::ranges::find_if(order_, [this](ReplicaId each) {
    return each == messenger_.self || messenger_.liveness.reachable(messenger_.membership.at(each.center));
  });
  *message.mutable_to_gather() = std::move(own);
  messenger_.outbox.send(messenger_.membership.replicas_of(first->center), std::move(message));
}

void AnnouncementSet::receive(CenterId center, const peer::Announcement& announcement) {
  if (announcement.settings() != agreed_settings_) {
    messenger_.outbox.count("dropped_for_settings");
    return;
  }
  const auto [first, is_new] = announcements_.try_emplace(center, announcement);
  if (!is_new) {
    is_contradicted_ = is_contradicted_ || first->second.submission() != announcement.submission();
  } else if (announcements_.size() == messenger_.membership.centers.size()) {
    pin_ = pin_stamp(snapshot_, announcements_);
  }
}

void AnnouncementSet::gather(CenterId center, const peer::Announcement& announcement) {
  if (center != messenger_.self.center) {
    receive(center, announcement);
  }
  if (announcements_.contains(center) && gathered_.insert(center).second) {
    to_pass_on_.push_back(center);
    if (gathered_.size() == messenger_.membership.centers.size()) {
      pass_on();
    }
  }
}

void AnnouncementSet::pass_on() {
  passed_on_at_ = messenger_.runtime.now();
  broadcasts_.emplace_back(messenger_, message_with(std::exchange(to_pass_on_, {})));
}

// As long as more keep coming, there is no need to ask.
void AnnouncementSet::receive(const peer::Announcements& passed_on) {
  const std::size_t known = announcements_.size();
  for (int index = 0; index < passed_on.centers_size(); ++index) {
    if (const CenterId center{passed_on.centers(index)}; center != messenger_.self.center) {
      receive(center, passed_on.each(index));
    }
  }
  if (announcements_.size() > known && are_gathered()) {
    asked_at_ = messenger_.runtime.now() + gathering_period;
  }
}

void AnnouncementSet::ask_at_next_tick() {
  asked_at_ = messenger_.runtime.now() - messenger_.liveness.stretched(least_period);
}

void AnnouncementSet::serve(ReplicaId asker, const peer::WantAnnouncements& wanted) {
  std::vector<CenterId> known;
  for (const std::uint32_t id : wanted.centers()) {
    if (const CenterId center{id}; center == messenger_.self.center && announcements_.contains(center)) {
      messenger_.outbox.send(asker, own_message());
    } else if (center != asker.center && messenger_.has_many_centers() && announcements_.contains(center)) {
      known.push_back(center);
    }
  }
  if (!known.empty()) {
    messenger_.outbox.send(asker, message_with(known));
  }
}

// Among many, a few are enough: if they have them at all, they have most. One that lacks its own center's could not use
// the answers.
std::vector<ReplicaId> AnnouncementSet::whom_to_ask(bool urgent, bool is_one_of_many) const {
  const ReplicaId self = messenger_.self;
  const auto replica_of = [&](CenterId center) {
    return ReplicaId{center, (self.index + times_asked_) % messenger_.membership.at(center).replicas};
  };
  std::vector<ReplicaId> to;
  std::ranges::transform(unannounced(), std::back_inserter(to), replica_of);
  if (std::ssize(to) > messaging::few_centers) {
    const bool is_of_use = urgent || !is_one_of_many || announcements_.contains(self.center);
    std::erase(to, replica_of(self.center));
    std::ranges::rotate(to, to.begin() + static_cast<std::ptrdiff_t>(messenger_.runtime.random() % to.size()));
    to.resize(!is_of_use ? 0 : (urgent || times_asked_ == 1 ? watched_of_many : asked_of_many));
    to.push_back(replica_of(self.center));
  }
  std::erase(to, self);
  return to;
}

void AnnouncementSet::tick(bool urgent, bool may_ask, bool is_one_of_many) {
  const Instant now = messenger_.runtime.now();
  if (!to_pass_on_.empty() && (pin_ || now - passed_on_at_ >= gathering_period)) {
    pass_on();
  }
  std::ranges::for_each(broadcasts_, &messaging::CenterBroadcast::tick);
  if (pin_ || !(urgent || may_ask)) {
    return;
  }
  asked_at_ = urgent ? std::min(asked_at_, now) : asked_at_;
  urgent_since_ = urgent ? std::optional(urgent_since_.value_or(now)) : std::nullopt;
  const Duration least = messenger_.liveness.stretched(urgent ? urgent_period : least_period);
  if (now - asked_at_ < std::max(least, (now - urgent_since_.value_or(began_at_)) / 8)) {
    return;
  }
  asked_at_ = now;
  ++times_asked_;
  const std::vector<ReplicaId> to = whom_to_ask(urgent, is_one_of_many);
  if (urgent) {  // Others have heard from these centers, so this replica may be isolated.
    for (const ReplicaId replica : to | std::views::take(messenger_.has_many_centers() ? watched_of_many : to.size())) {
      messenger_.liveness.watch(replica, urgent_period);
    }
  }
  peer::RoundMessage message = messaging::about(snapshot_);
  for (const CenterId center : unannounced()) {
    message.mutable_want_announcement()->add_centers(raw(center));
  }
  messenger_.outbox.send(to, std::move(message));
}

}  // namespace tieline::round
