#include "round/snapshot_round.hpp"

#include <algorithm>

namespace tieline::round {

SnapshotRound::SnapshotRound(Site& site, SnapshotId snapshot, Task pinned)
    : site_(site),
      pinned_(std::move(pinned)),
      began_at_(site.runtime.now()),
      timeline_{.snapshot = snapshot},
      order_(rendezvous_order(snapshot, site.membership)),
      combiners_(order_),
      announcements_(site, site.agreed_settings, snapshot, order_),
      deadline_(site, snapshot, announcements_, order_) {
  // The combiner deals with every center, which is too much for a small member's link. Near hubs have enough to do.
  if (site.peers.reaches_far()) {
    const auto is_at_a_hub = [&](ReplicaId each) { return std::ranges::count(site.hubs, each.center) > 0; };
    std::ranges::stable_partition(combiners_, is_at_a_hub);
  }
  create_work();
  // It has missed the announcements. Until it has joined the solve, its center has too few copies of the details.
  constexpr Duration just_started_for = std::chrono::milliseconds(500);
  if (began_at_ - site.started_at < just_started_for) {
    announcements_.ask_at_next_tick();
  }
}

void SnapshotRound::create_work() {
  work_ = std::make_unique<Work>(Work::Context{.site = site_,
                                               .snapshot = timeline_.snapshot,
                                               .announcements = announcements_,
                                               .deadline = deadline_,
                                               .order = combiners_,
                                               .reached = [this](std::string_view phase) { reached(phase); }});
  work_->area().announcement([this](const peer::Announcement& own) {
    reached("announced");
    const State before = state();
    announcements_.announce(own);
    announced(before);
  });
}

SnapshotRound::State SnapshotRound::state() const {
  if (deadline_.over()) {
    return deadline_.proposed() ? State::refusal_proposed : State::refusing;
  }
  return announcements_.pin() ? State::solvable : State::gathering;
}

bool SnapshotRound::needs_threads() const {
  // Centers submit at about the same time, and each opens its area at once.
  constexpr Duration usual_spread_of_submissions = std::chrono::milliseconds(500);
  return solvable() || (state() == State::gathering && site_.runtime.now() - began_at_ < usual_spread_of_submissions);
}

// They come within a round trip, unless this replica is cut off or its center has not confirmed its own.
bool SnapshotRound::is_being_joined() const {
  constexpr Duration longest_wait = std::chrono::seconds(1);
  return state() == State::gathering && heard_under_way_at_ &&
         site_.runtime.now() - *heard_under_way_at_ <
             std::min(site_.liveness.stretched(longest_wait), site_.deadline / 8);
}

void SnapshotRound::note_progress() {
  if (!heard_under_way_at_ && under_way()) {
    heard_under_way_at_ = site_.runtime.now();
  }
}

void SnapshotRound::reached(std::string_view phase) {
  std::erase_if(timeline_.phases, [&](const Timeline::Phase& earlier) { return earlier.name == phase; });
  timeline_.phases.push_back({phase, site_.runtime.now() - began_at_});
}

Timeline SnapshotRound::decided() {
  reached("decided");
  return std::move(timeline_);
}

void SnapshotRound::confirmed(const Digest& submission) {
  deadline_.submitted();
  if (!over()) {
    work_->area().confirm(submission);
  }
}

void SnapshotRound::prepare() {
  if (!over()) {
    work_->prepare();
  }
}

void SnapshotRound::begin() {
  work_->begin();
}

void SnapshotRound::give_way() {
  site_.outbox.count("gave_way");
  peer::RoundMessage message = about(timeline_.snapshot);
  message.mutable_gives_way();
  site_.outbox.broadcast(std::move(message));
  supersede(Overtaker::in_hand);
}

void SnapshotRound::announced(State before) {
  if (before == State::gathering && state() == State::solvable) {
    reached("pinned");
    deadline_.entered(peer::STAGE_BASE_CASE);
    work_->pinned();
    pinned_();
  }
}

void SnapshotRound::serve(const Asked& asked) {
  if (over()) {
    site_.outbox.decline(*asked, peer::DECLINE_REASON_BUSY);
  } else {
    work_->serve(asked);
    note_progress();
  }
}

void SnapshotRound::receive(ReplicaId from, peer::RoundMessage message) {
  if (message.has_inquiry()) {
    deadline_.answer_inquiry(from);
  } else if (message.has_combine() && site_.runtime.now() >= deadline_.at()) {
    deadline_.testify_to(from);  // Or the sender would wait for this replica to combine.
  } else if (message.has_timeout_report()) {
    deadline_.receive(from, message.timeout_report());
  } else if (!over()) {
    work_on(from, std::move(message));
    note_progress();
  }
}

void SnapshotRound::work_on(ReplicaId from, peer::RoundMessage message) {
  const State before = state();
  switch (message.kind_case()) {
    case peer::RoundMessage::kAnnouncement:
      take_announcement(from.center, message.announcement());
      break;
    case peer::RoundMessage::kToGather:
      announcements_.gather(from.center, message.to_gather());
      announced(before);
      break;
    case peer::RoundMessage::kAnnouncements:
      announcements_.receive(message.announcements());
      announced(before);
      break;
    case peer::RoundMessage::kWantAnnouncement:
      announcements_.serve(from, message.want_announcement());
      break;
    case peer::RoundMessage::kOpened:
      work_->receive(from, std::move(*message.mutable_opened()));
      break;
    case peer::RoundMessage::kCombine:
      work_->combine();
      break;
    case peer::RoundMessage::kBase:
      work_->receive(from, std::move(*message.mutable_base()));
      break;
    case peer::RoundMessage::kBestBase:
      work_->receive(from, message.best_base());
      break;
    case peer::RoundMessage::kGivesWay:
      supersede(Overtaker::in_hand);
      break;
    default:
      break;
  }
}

void SnapshotRound::take_announcement(CenterId from, const peer::Announcement& announcement) {
  if (from != site_.self.center) {
    const State before = state();
    announcements_.receive(from, announcement);
    announced(before);
  } else if (const auto submission = Digest::from_bytes(announcement.submission())) {
    confirmed(*submission);  // A sibling's word that the submission is confirmed is as good as the store's.
  }
}

void SnapshotRound::receive(ReplicaId from, center::IntraCenterMessage message) {
  if (!over()) {
    work_->receive(from, std::move(message));
  }
}

void SnapshotRound::tick(Outlook outlook) {
  deadline_.tick(outlook);
  if (over()) {
    work_.reset();
    return;
  }
  // No center may be named as missing because nobody has asked for its announcement.
  const bool is_last_call = site_.has_many_centers() && announcements().contains(site_.self.center) &&
                            deadline_.at() - site_.runtime.now() < site_.deadline / 4;
  const bool may_ask = outlook.may_ask || (is_last_call && announcements().size() > 1);
  announcements_.tick(work_->behind(), may_ask, outlook.is_one_of_many);
  work_->tick(outlook.next_deadline);
}

}  // namespace tieline::round
