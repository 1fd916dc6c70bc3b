#include "round/deadline.hpp"

#include <algorithm>
#include <ranges>

#include "ledger/quorum.hpp"

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

/// For this long before the deadline replicas probe all others, so that each has a view of its own.
constexpr Duration survey_span = 2s;
constexpr Duration survey_period = 700ms;
constexpr Duration longest_survey_period = 10s;
/// In a crowd, one replica of each of so many centers does that for all.
constexpr int surveying_centers = 7;
constexpr Duration first_turn_length = 400ms;
constexpr int shared_turns = 3;
constexpr int quiets_left_to_a_backlog = 3;
constexpr Duration first_inquiry_span = 1s;
/// Failures seldom spoil more inquiries than this. Overload spoils all, and each further one adds to it.
constexpr int prompt_inquiries = 3;
constexpr Duration alone_after = 1s;
/// After a cut, connections come back one by one.
constexpr Duration reconnection_span = 3s;
/// Enough to find that a center has gone, and short of the 4 s within which a refusal is promised.
constexpr Duration longest_wait_for_word = 2500ms;
/// That leaves a lone refusal a second of those.
constexpr Duration longest_wait_for_the_ledger = 3s;
/// Replicas hear of a snapshot at slightly different times.
constexpr Duration as_good_as_due = 500ms;

/// They are the same for every snapshot, so that one survey serves all that are due. They are spread over the list of
/// centers, whose neighbours may fail together.
bool surveys(CenterId center, const Membership& membership) {
  const auto rank = std::ranges::find(membership.centers, center, &Center::id) - membership.centers.begin();
  return rank * surveying_centers % std::ssize(membership.centers) < surveying_centers;
}

}  // namespace

Deadline::Deadline(Site& site, SnapshotId snapshot, const AnnouncementSet& announcements,
                   std::span<const ReplicaId> order)
    : site_(site),
      snapshot_(snapshot),
      announcements_(announcements),
      order_(order),
      began_at_(site.runtime.now()),
      due_at_(began_at_ + site.settings.deadline - site.store.age_of(snapshot)),
      at_(std::max(due_at_, began_at_)),
      refused_before_(site.store.has_refused(snapshot)),
      scope_(site.runtime) {}

std::vector<CenterId> Deadline::missing(bool refused) const {
  // A run that begins overdue announces nothing. If this one did, so may the others have, and silence accuses nobody.
  const bool were_all_mute = refused && !refused_before_ && due_at_ <= began_at_;
  std::vector<CenterId> centers;
  for (const Center& center : site_.membership.centers) {
    const bool is_unheard = were_all_mute ? center.id == site_.self.center && !submitted_
                                          : !announcements_.announcements().contains(center.id);
    // The mark of a refusal shows that this center's majority was together, however slow its siblings seem now.
    const bool is_away = site_.liveness.away(center) && (!refused || center.id != site_.self.center);
    if ((is_unheard && !(refused && site_.liveness.untried(center))) || is_away) {
      centers.push_back(center.id);
    }
  }
  return centers;
}

// A sibling may have written the mark.
bool Deadline::has_refused() const {
  return lone_refusal_ == LoneRefusal::written || site_.store.has_refused(snapshot_);
}

Pending Deadline::pending() const {
  const Instant now = site_.runtime.now();
  const bool refused = has_refused();
  std::vector<CenterId> centers = refused_for_ ? *refused_for_ : missing(refused);
  if (refused_before_ && submitted_) {  // A run that begins overdue announces nothing.
    std::erase(centers, site_.self.center);
  }
  std::vector<CenterId> merely_silent;
  std::ranges::copy_if(centers, std::back_inserter(merely_silent), [this](CenterId center) {
    const auto is_connected = [this](ReplicaId replica) { return site_.outbox.connected(replica); };
    return announcements_.announcements().contains(center) &&
           std::ranges::count_if(site_.membership.replicas_of(center), is_connected) >=
               site_.membership.at(center).majority();
  });
  return {.snapshot = snapshot_,
          .overdue = now >= at() || refused,
          .refused = refused,
          .in_doubt = over() && now >= at() && !refused && now - quorum_seen_at_ > 2 * alone_after,
          .superseded = is_outdated(),
          .missing = refused && is_outdated() ? std::vector<CenterId>() : std::move(centers),
          .merely_silent = std::move(merely_silent)};
}

// Others may have given up their connections during a long pause, or have started meanwhile.
bool Deadline::has_just_woken() const {
  const Instant now = site_.runtime.now();
  const auto woke_at = site_.liveness.woke_at();
  const Instant long_pause_ended_at = site_.ledger.awake_since();
  return (woke_at && now - *woke_at < alone_after) ||
         (long_pause_ended_at > site_.started_at && now - long_pause_ended_at < reconnection_span);
}

peer::TimeoutReport Deadline::view() const {
  const Instant now = site_.runtime.now();
  peer::TimeoutReport timeout_report;
  const bool has_known_long = now - began_at_ >= site_.settings.deadline / 4;
  timeout_report.set_witness(has_known_long && !has_just_woken());
  for (const CenterId center : announcements_.unannounced()) {
    if (!site_.liveness.untried(site_.membership.at(center))) {
      timeout_report.add_unannounced(raw(center));
    }
  }
  for (const Center& center : site_.membership.centers) {
    if (timeout_report.witness() ? site_.liveness.surely_away(center) : site_.liveness.away(center)) {
      timeout_report.add_unreachable(raw(center.id));
    } else if (!site_.liveness.present(center)) {
      timeout_report.add_doubted(raw(center.id));
    }
    const bool was_paused = has_known_long && !timeout_report.witness();
    if (center.id == site_.self.center
            ? (was_paused && now - at_ > as_good_as_due) || site_.store.has_overslept(snapshot_)
            : was_paused && site_.liveness.away_before_pause(center)) {
      timeout_report.add_away_before_pause(raw(center.id));
    }
  }
  timeout_report.set_has_not_surveyed(is_in_a_crowd() && !is_among_surveyors());
  timeout_report.set_stage(stage_);
  if (stage_ == peer::STAGE_BASE_CASE) {
    for (const CenterId center : site_.calls.awaited(*announcements_.pin())) {
      timeout_report.add_awaited(raw(center));
    }
  }
  return timeout_report;
}

void Deadline::stored(store::Saved saved) {
  if (seal_ != store::Saved::yes) {
    seal_ = saved;
  }
  if (saved == store::Saved::yes) {
    entered(peer::STAGE_DECISION);
  }
  if (saved == store::Saved::conflict) {  // This center refused the snapshot in an earlier life.
    end();
    refuse_alone();
  }
}

bool Deadline::tells_unreachable() const {
  return !is_outdated() && (lone_refusal_ == LoneRefusal::writing || has_refused());
}

void Deadline::supersede(Overtaker overtaker) {
  if (!over()) {
    overtaken_ = Overtaken::in_hand;
  }
  if (overtaker == Overtaker::published && is_superseded() && (refused_before_ || !tells_unreachable())) {
    overtaken_ = Overtaken::published;
  }
  end();
}

void Deadline::end() {
  if (!over()) {
    final_view_ = view();
    if (std::ranges::count(final_view_->away_before_pause(), raw(site_.self.center)) > 0) {
      site_.store.note_overslept(snapshot_);
    }
    ended_at_ = queued_at_ = quorum_seen_at_ = site_.runtime.now();
  }
}

void Deadline::answer_inquiry(ReplicaId inquirer) {
  inquiry_heard_at_ = site_.runtime.now();
  if (inquirer.center != site_.self.center) {
    inquirers_.insert(inquirer);
    site_.inquiry_heard_at = inquiry_heard_at_;
  }
  if (site_.ahead_for_backlog.contains(inquirer)) {
    site_.ahead_inquired_at = inquiry_heard_at_;
  }
  testify_to(inquirer);
}

void Deadline::testify_to(ReplicaId inquirer) {
  peer::RoundMessage message = about(snapshot_);
  peer::TimeoutReport& timeout_report = *message.mutable_timeout_report() = final_view_ ? *final_view_ : view();
  if (!timeout_report.witness()) {  // Its view may be from the moment of its start, when it knew nothing of the others.
    *timeout_report.mutable_unreachable() = view().unreachable();
  }
  const Instant now = site_.runtime.now();
  const Instant awake_since =
      std::max({site_.started_at, site_.ledger.awake_since(), site_.liveness.woke_at().value_or(site_.started_at)});
  timeout_report.set_in_time(now + as_good_as_due < at_);
  timeout_report.set_overdue_ms((now - due_at_) / 1ms);
  timeout_report.set_awake_ms((now - awake_since) / 1ms);
  if (in_touch_since_ && !tells_unreachable()) {
    timeout_report.set_in_touch_ms((now - *in_touch_since_) / 1ms);
  }
  timeout_report.set_starved(site_.liveness.starved_at() > began_at_);
  timeout_report.set_submitted(submitted_);
  timeout_report.set_refused_alone(tells_unreachable());
  for (const Center& center : site_.membership.centers) {
    if (!has_just_woken() && site_.liveness.surely_away(center)) {
      timeout_report.add_away_now(raw(center.id));
    }
  }
  timeout_report.set_sealed(seal_ == store::Saved::yes);
  timeout_report.set_seal_failed(seal_ && seal_ != store::Saved::yes);
  site_.outbox.send(inquirer, std::move(message));
}

void Deadline::receive(ReplicaId from, const peer::TimeoutReport& timeout_report) {
  site_.liveness.heard(from);
  if (inquired_at_) {
    // They come at different times, so all are counted back from one moment.
    peer::TimeoutReport& kept = timeout_reports_[from] = timeout_report;
    const std::int64_t later_ms = (site_.runtime.now() - began_at_) / 1ms;
    answered_.insert(from);
    kept.set_overdue_ms(kept.overdue_ms() - later_ms);
    kept.set_awake_ms(kept.awake_ms() - later_ms);
    if (kept.has_in_touch_ms()) {
      kept.set_in_touch_ms(kept.in_touch_ms() - later_ms);
    }
  }
  if (!timeout_report.in_time()) {
    overdue_replicas_.insert(from);
  }
  siblings_that_miss_a_center_.erase(from);
  if (from.center == site_.self.center && !timeout_report.away_now().empty() &&
      site_.runtime.now() - longest_wait_for_word >= at_) {
    siblings_that_miss_a_center_.insert(from);
  }
}

bool Deadline::is_in_a_crowd() const {
  return ledger::crowd_of(order_.size()) > 1;
}

bool Deadline::is_in_a_surveying_center() const {
  return surveys(site_.self.center, site_.membership);
}

bool Deadline::is_first_to_survey() const {
  const auto is_ahead = [this](ReplicaId sibling) { return sibling < site_.self && site_.liveness.fit(sibling); };
  return is_in_a_surveying_center() && std::ranges::none_of(site_.outbox.siblings(), is_ahead);
}

bool Deadline::is_among_surveyors() const {
  return site_.runtime.now() < surveys_until_ || is_first_to_survey();
}

// A sibling that has just returned may lack some links still, so the one that stood in goes on beside it.
void Deadline::stand_in() {
  const Instant now = site_.runtime.now();
  if (over() || !is_in_a_crowd() || !is_in_a_surveying_center()) {
    return;
  }
  if (at() - now < std::min<Duration>(survey_span + reconnection_span, site_.settings.deadline / 2)) {
    site_.liveness.watch_siblings(survey_period);
  }
  if (is_first_to_survey()) {
    surveys_until_ = now + 2 * reconnection_span;
  }
}

Duration Deadline::paced(Duration wait) const {
  return is_in_a_crowd() ? site_.liveness.stretched(wait) : wait;
}

Duration Deadline::turn_length() const {
  constexpr int most_doublings = 6;
  const auto at_work = std::ranges::count_if(inquirers_, [this](ReplicaId each) { return site_.liveness.fit(each); });
  const int doublings = std::clamp(static_cast<int>(at_work) - prompt_inquiries, 0, most_doublings);
  return std::max(paced(first_turn_length), first_turn_length * (1 << doublings));
}

Duration Deadline::inquiry_span() const {
  constexpr int most_doublings = 4;
  const int doublings = std::clamp(unanswered_inquiries_ - prompt_inquiries, 0, most_doublings);
  return std::max(paced(first_inquiry_span), first_inquiry_span * (1 << doublings));
}

bool Deadline::my_turn(std::optional<std::int64_t> place_for_backlog) const {
  const auto is_trusted = [this](ReplicaId replica) { return site_.liveness.trusted(replica); };
  const std::int64_t ahead = place_for_backlog
                                 ? *place_for_backlog
                                 : std::count_if(order_.begin(), std::ranges::find(order_, site_.self), is_trusted);
  const Instant now = site_.runtime.now();
  // Those ahead may never have heard of the snapshot. So once nobody has inquired for two turns, all others share a
  // few.
  const Duration turn = turn_length();
  const Duration long_quiet = 2 * turn + ahead * shared_turns * turn / std::ssize(order_);
  const Instant quiet_since = std::max(queued_at_, inquiry_heard_at_);
  if (!place_for_backlog) {
    return now - queued_at_ >= ahead * turn || now - quiet_since >= long_quiet;
  }
  // One that works through the backlog will come to this snapshot too, if it knows of it.
  return ahead == 0 || now - std::max(quiet_since, site_.ahead_inquired_at) >= long_quiet ||
         now - quiet_since >= quiets_left_to_a_backlog * long_quiet;
}

// In a crowd the surveys can take all the cores. So a superseded snapshot, which blames nobody, gets none before its
// deadline, and they thin out while a refusal waits for the ledger. A replica that leaves them to others makes its own
// only if no inquiry comes, for then it may be cut off.
void Deadline::survey(bool may_inquire) {
  const Instant now = site_.runtime.now();
  const Duration span = survey_span + (is_in_a_crowd() ? 2 * site_.liveness.patience(site_.self.center) : Duration());
  const bool is_nearly_due = at() - now < std::min<Duration>(span, site_.settings.deadline / 2);
  if (over() ? !may_inquire || now - began_at_ <= survey_period || (!is_nearly_due && is_in_a_crowd())
             : !is_nearly_due) {
    return;
  }
  const Duration thinned = std::clamp((now - at()) / 2, survey_period, longest_survey_period);
  if (!is_in_a_crowd()) {
    site_.liveness.watch_all(is_in_a_crowd() ? thinned : survey_period);
  } else if (is_among_surveyors()) {
    site_.liveness.watch_all_at_once(thinned);
  } else if (!over()) {
    site_.liveness.watch_siblings(survey_period);
  } else if (now - std::max(at(), site_.inquiry_heard_at) > paced(alone_after)) {
    site_.liveness.watch_all(thinned);
  }
}

// The store may learn from a sibling that the submission is older than it seemed.
void Deadline::follow_age() {
  const Instant now = site_.runtime.now();
  if (over() || now - age_read_at_ < std::max(alone_after, (now - began_at_) / 4)) {
    return;
  }
  age_read_at_ = now;
  if (const Instant due_at = now + site_.settings.deadline - site_.store.counted_age_of(snapshot_);
      due_at + as_good_as_due < due_at_) {
    due_at_ = due_at;
    at_ = std::min(at_, std::max(due_at, now));
  }
}

void Deadline::tick(Outlook outlook) {
  follow_age();
  stand_in();
  const Instant now = site_.runtime.now();
  if (!over() || now < at()) {
    const bool is_in_touch = outlook.quorum_reachable && site_.liveness.reachable(site_.center()) && !has_just_woken();
    in_touch_since_ = is_in_touch ? std::optional(in_touch_since_.value_or(now)) : std::nullopt;
  }
  if (now >= at()) {
    end();
  }
  survey(outlook.may_inquire);
  if (!over()) {
    return;
  }
  resolve_doubts();
  fix_missing();
  unanswered_inquiries_ = outlook.quorum_reachable ? unanswered_inquiries_ : 0;
  cut_off_at_ = outlook.quorum_reachable ? std::max(cut_off_at_, at_) : now;
  if (outlook.quorum_reachable) {
    quorum_seen_at_ = now;
    refuse_if_ledger_is_late();
  } else if (now >= at() && !is_overdue_at(site_.center())) {
    cut_doubted_at_ = now;
    ask_siblings();
  } else if (now >= at()) {
    refuse_if_cut_off();
  }
  // One that starts after the deadline first gives the others time to start, or to publish if only its clock is wrong.
  const bool newly_started =
      !is_superseded() && now - began_at_ < std::min<Duration>(survey_span, site_.settings.deadline / 2);
  if (inquired_at_) {
    conclude();
  } else if (!outlook.quorum_reachable || !outlook.may_inquire || (newly_started && now >= at()) ||
             (now < deferred_until_ && !is_outdated())) {
    queued_at_ = now;
  } else if (!proposed() && my_turn(outlook.place_for_backlog)) {
    inquire();
  }
}

void Deadline::inquire() {
  inquired_at_ = site_.runtime.now();
  answered_.clear();
  peer::RoundMessage message = about(snapshot_);
  message.mutable_inquiry();
  site_.outbox.send(order_, std::move(message));
}

// A minority may have counted by a wrong clock. A center whose majority is overdue can no longer seal.
bool Deadline::is_overdue_at(const Center& center) const {
  return std::ranges::count(overdue_replicas_, center.id, &ReplicaId::center) >= center.majority();
}

bool Deadline::is_overdue_somewhere() const {
  return std::ranges::any_of(site_.membership.centers, [this](const Center& center) { return is_overdue_at(center); });
}

// For a replica without a quorum. The fault may be its own, and then a sibling takes the refusal to the ledger. One
// that is not yet overdue may not have looked.
bool Deadline::is_center_cut_off() const {
  std::uint32_t isolated = 1;
  for (const ReplicaId sibling : site_.outbox.siblings()) {
    if (is_overdue_at(sibling) && site_.liveness.trusted(sibling)) {
      if (site_.liveness.is_well_connected(sibling)) {
        return false;
      }
      ++isolated;
    }
  }
  return isolated >= site_.center().majority();
}

// What the siblings have said must last, since their links may only just have returned.
void Deadline::refuse_if_cut_off() {
  const Instant now = site_.runtime.now();
  if (lone_refusal_ == LoneRefusal::none) {
    site_.liveness.watch_siblings(alone_after / 4);
  }
  if (!is_center_cut_off()) {
    cut_doubted_at_ = now;
    ask_siblings();
    return;
  }
  was_center_cut_off_ = true;
  if (now - quorum_seen_at_ > alone_after && now - alone_after / 2 > cut_doubted_at_) {
    refuse_alone();
  }
}

// Links that return late, or rival proposals on slow machines, can keep the ledger past the promised time. If most of
// this center finds another away, the ledger would give the same reason. A crowd's links return too slowly to tell
// that.
void Deadline::refuse_if_ledger_is_late() {
  const Duration overdue = site_.runtime.now() - at_;
  const auto is_away = [this](const Center& center) { return site_.liveness.surely_away(center); };
  if (overdue < longest_wait_for_word || lone_refusal_ != LoneRefusal::none || is_in_a_crowd() || is_superseded() ||
      std::ranges::none_of(site_.membership.centers, is_away)) {
    return;
  }
  const bool is_agreed = was_center_cut_off_ || siblings_that_miss_a_center_.size() >= site_.center().majority();
  if (!is_agreed || !is_overdue_at(site_.center())) {
    ask_siblings();
  } else if (overdue > longest_wait_for_the_ledger) {
    refuse_alone();
  }
}

void Deadline::ask_siblings() {
  if (site_.runtime.now() - alone_after / 2 >= siblings_asked_at_) {
    siblings_asked_at_ = site_.runtime.now();
    peer::RoundMessage message = about(snapshot_);
    message.mutable_inquiry();
    site_.outbox.send(site_.membership.replicas_of(site_.self.center), std::move(message));
  }
}

// Only the others together can show that it was this center which was cut off, and not they. And with no witness, a
// center is blamed for its silence now, which shows nothing until its links have had the time to return.
bool Deadline::awaits_reconnection() const {
  const Instant recently = site_.runtime.now() - reconnection_span;
  const bool was_cut_off = 2 * final_view_->unreachable_size() > std::ssize(site_.membership.centers);
  const bool is_unwitnessed =
      std::ranges::none_of(timeout_reports_ | std::views::values, &peer::TimeoutReport::witness);
  return !is_superseded() &&
         ((was_cut_off && recently < cut_off_at_) ||
          (is_unwitnessed && recently < std::max(ended_at_, site_.ledger.awake_since()))) &&
         std::ranges::any_of(site_.membership.centers, [this](const Center& center) {
           return std::ranges::count(timeout_reports_ | std::views::keys, center.id, &ReplicaId::center) <
                  center.majority();
         });
}

// Timeout reports add up over inquiries, so a lossy link needs only a few.
void Deadline::conclude() {
  const bool complete = std::ranges::all_of(order_, [this](ReplicaId replica) {
    return timeout_reports_.contains(replica) || !site_.liveness.trusted(replica);
  });
  const bool enough = !awaits_reconnection() && ledger::is_quorum(site_.membership, [this](ReplicaId replica) {
    return timeout_reports_.contains(replica);
  });
  if (!(complete && enough) && site_.runtime.now() - *inquired_at_ < inquiry_span()) {
    return;
  }
  if (enough) {
    survey_for_the_absent();
  }
  const bool is_doubtful = enough && awaits_certainty();
  if (is_doubtful && site_.runtime.now() - *inquired_at_ < inquiry_span() / 4) {
    return;
  }
  const Instant inquired_at = *std::exchange(inquired_at_, std::nullopt);
  unanswered_inquiries_ = enough ? 0 : unanswered_inquiries_ + 1;
  if (!enough || is_doubtful) {
    return;
  }
  if (!is_superseded() && !is_overdue_somewhere()) {
    site_.outbox.count("deadline_not_shared");
    timeout_reports_.clear();
    queued_at_ = site_.runtime.now() + inquiry_span();
    return;
  }
  discount_latecomers(timeout_reports_, site_.membership, site_.settings.deadline);
  std::optional<peer::Incomplete> incomplete = verdict();
  if (!incomplete) {
    if (site_.runtime.now() - inquired_at < inquiry_span() / 2) {
      inquired_at_ = inquired_at;  // It was earlier inquiries that made it seem complete.
    } else {
      await_a_center();
    }
    return;
  }
  incomplete->set_snapshot(raw(snapshot_));
  *proposal_.emplace().mutable_incomplete() = std::move(*incomplete);
  site_.ledger.propose(*proposal_);
}

// A superseded snapshot may have long to wait for its deadline, so its inquiries thin out.
void Deadline::await_a_center() {
  const Instant now = site_.runtime.now();
  site_.outbox.count("refusal_awaits_a_center");
  deferred_until_ = std::min(at_, now + (now - ended_at_));
}

// A center that is out of reach tells its clients `unreachable`, unless it knows of a higher solution.
std::optional<peer::Incomplete> Deadline::verdict() const {
  peer::Incomplete incomplete;
  // Its time has not run out, so no center can be said to have missed it.
  if (is_superseded() &&
      std::ranges::none_of(timeout_reports_ | std::views::values, &peer::TimeoutReport::refused_alone)) {
    incomplete.set_reason(peer::REASON_SUPERSEDED);
  } else {
    incomplete = blame(timeout_reports_, site_.membership);
  }
  TimeoutReports fresh = timeout_reports_;
  std::erase_if(fresh, [this](const auto& each) { return !answered_.contains(each.first); });
  if (incomplete.reason() != peer::REASON_UNREACHABLE && !is_outdated() &&
      !silent_centers(fresh, site_.membership).empty()) {
    std::vector<CenterId> gone = gone_since(fresh, site_.membership);
    const std::set<CenterId> present = cleared(timeout_reports_, site_.membership);
    std::erase_if(gone, [&](CenterId center) { return present.contains(center); });
    if (site_.runtime.now() < at_ && is_superseded()) {
      return std::nullopt;
    }
    if (!gone.empty()) {
      std::set<std::uint32_t> missing(incomplete.missing_centers().begin(), incomplete.missing_centers().end());
      std::ranges::transform(gone, std::inserter(missing, missing.end()), [](CenterId id) { return raw(id); });
      incomplete.set_reason(peer::REASON_UNREACHABLE);
      incomplete.mutable_missing_centers()->Assign(missing.begin(), missing.end());
    } else if (awaits_word_of_all()) {
      return std::nullopt;
    }
  }
  if (incomplete.reason() == peer::REASON_LATE) {
    name_unfinished(timeout_reports_, site_.membership, incomplete);
  }
  return incomplete;
}

// In a crowd, a center that seems present is more likely slow than gone, and each inquiry makes it slower.
bool Deadline::awaits_word_of_all() const {
  const auto is_present = [this](const Center& center) { return site_.liveness.present(center); };
  return site_.runtime.now() - longest_wait_for_word < std::max(at_, cut_off_at_) &&
         !(is_in_a_crowd() && std::ranges::all_of(site_.membership.centers, is_present));
}

void Deadline::resolve_doubts() {
  const bool stands_in = surveyed_alone_at_ && !final_view_->has_not_surveyed();
  for (const std::uint32_t id : final_view_->doubted()) {
    const Center& center = site_.membership.at(CenterId{id});
    if ((stands_in || site_.liveness.away_since(center, ended_at_)) && site_.liveness.surely_away(center) &&
        std::ranges::count(final_view_->unreachable(), id) == 0) {
      final_view_->add_unreachable(id);
    }
  }
}

// If no surveyor bears witness, the inquirer probes the centers that have not answered it. Long after the deadline
// their silence would say nothing about this snapshot.
void Deadline::survey_for_the_absent() {
  const Instant now = site_.runtime.now();
  const auto has_surveyed = [](const auto& each) { return each.second.witness() && !each.second.has_not_surveyed(); };
  const auto is_a_surveyors = [&](const auto& each) {
    return has_surveyed(each) && surveys(each.first.center, site_.membership);
  };
  if (surveyed_alone_at_ || is_superseded() || !is_in_a_crowd() ||
      std::ranges::any_of(timeout_reports_, is_a_surveyors)) {
    return;
  }
  surveyed_alone_at_ = now;
  // If an earlier inquirer stands in, this one waits for it. Its own survey would only outvote one that is further on.
  if (!final_view_->witness() || now - at_ > paced(reconnection_span) ||
      std::ranges::any_of(timeout_reports_, has_surveyed)) {
    return;
  }
  final_view_->set_has_not_surveyed(false);
  for (const CenterId center : silent_centers(timeout_reports_, site_.membership)) {
    if (std::ranges::count(final_view_->doubted(), raw(center)) == 0) {
      final_view_->add_doubted(raw(center));
    }
    site_.liveness.probe_center(center);
  }
  if (const auto own = timeout_reports_.find(site_.self); own != timeout_reports_.end()) {
    own->second.set_has_not_surveyed(false);
    *own->second.mutable_doubted() = final_view_->doubted();
  }
}

bool Deadline::awaits_certainty() const {
  const Instant now = site_.runtime.now();
  const bool awaits_stand_in = surveyed_alone_at_ && now - *surveyed_alone_at_ < paced(reconnection_span);
  const auto is_slow = [this](CenterId center) { return site_.liveness.is_slow(site_.membership.at(center)); };
  return !is_superseded() && (((awaits_stand_in || now - reconnection_span < std::max(ended_at_, cut_off_at_)) &&
                               is_in_doubt(timeout_reports_, site_.membership)) ||
                              std::ranges::any_of(silent_centers(timeout_reports_, site_.membership), is_slow));
}

void Deadline::fix_missing() {
  if (lone_refusal_ == LoneRefusal::written && !refused_for_ &&
      std::ranges::none_of(site_.membership.centers,
                           [this](const Center& center) { return site_.liveness.untried(center); })) {
    refused_for_ = missing(true);
  }
}

void Deadline::withdraw_another_reason() {
  if (proposal_ && !is_outdated() && proposal_->incomplete().reason() != peer::REASON_UNREACHABLE) {
    site_.outbox.count("refusal_withdrawn");
    timeout_reports_.clear();
    site_.ledger.propose(*std::exchange(proposal_, std::nullopt), site_.runtime.now());
  }
}

// The mark `refused` on a majority excludes a seal by this center, without which nothing is published. If the center
// has sealed already, the snapshot stays pending until the ledger is in reach.
void Deadline::refuse_alone() {
  if (lone_refusal_ != LoneRefusal::none) {
    return;
  }
  lone_refusal_ = LoneRefusal::writing;
  site_.store.refuse(snapshot_, scope_.guard([this](store::Saved saved) {
    lone_refusal_ = saved == store::Saved::yes ? LoneRefusal::written : LoneRefusal::failed;
    if (saved == store::Saved::yes) {
      fix_missing();
      withdraw_another_reason();
      site_.outbox.count("refused_alone");
      if (site_.events.refused) {
        site_.events.refused(snapshot_);
      }
    } else if (saved != store::Saved::conflict) {
      scope_.after(alone_after, [this] { lone_refusal_ = LoneRefusal::none; });
    }
  }));
}

}  // namespace tieline::round
