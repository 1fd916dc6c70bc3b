#include "round/work.hpp"

#include <algorithm>
#include <ranges>

#include "round/base_summary.hpp"
#include "round/regions.hpp"

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_held = 4096;
/// A request that has waited this many times our patience for the pin or the base is better served by a sibling.
constexpr int patiences_held = 8;
/// The next two in order watch the combiner from the start. More join as time passes, in case those are down too.
constexpr int first_watchers = 2;
constexpr Duration watcher_joins_after = 300ms;
/// Failures seldom strike more combiners of one snapshot. Overload makes each look failed as soon as it has begun.
constexpr int prompt_handovers = 2;
constexpr int most_doublings = 8;
constexpr int long_base_cases_in_a_deadline = 15;
/// A sibling that pauses late in a long list holds up its batches until this has passed. A busy one is heard anyway.
constexpr Duration longest_sibling_silence = 150ms;
constexpr Duration newcomer_for = 2s;

/// Twice what an asker's windows allow. More pile up only at a replica so slow that the asker has had them answered by
/// its siblings, and has gone on.
int most_questions_of(CenterId asker, const SolveHost& host) {
  const int drivers =
      host.peers.reaches_far() ? far_batch_window + far_hard_task_window : batch_window + hard_task_window;
  return 2 * drivers * windows_at(host, asker);
}

/// All replicas do, so that none is waited for, unless their copies would keep the combiner's link busy for longer than
/// it takes to ask. Then the first fit one does.
bool offers_outline(const SolveHost& host, std::size_t bytes) {
  constexpr std::size_t bytes_in_a_round_trip = 500'000;
  const auto is_fit = [&](std::uint32_t index) { return host.liveness.fit({host.self.center, index}); };
  return !host.peers.reaches_far() ||
         bytes * host.center().replicas * host.membership.centers.size() < bytes_in_a_round_trip ||
         std::ranges::none_of(std::views::iota(0U, host.self.index), is_fit);
}

}  // namespace

Work::Work(Context context)
    : context_(std::move(context)),
      site_(context_.site),
      area_(site_, site_.store, site_.model_cache),
      details_(site_),
      cancellation_timer_(site_),
      arrival_(site_.runtime.now() - site_.started_at < newcomer_for ? Arrival::just_started : Arrival::in_time),
      scope_(site_.runtime) {}

bool Work::can_combine(ReplicaId replica) const {
  return site_.liveness.fit(replica) && (replica == site_.self || !context_.deadline.is_overdue_at(replica));
}

ReplicaId Work::first_fit() const {
  const auto first = std::ranges::find_if(context_.order, [this](ReplicaId replica) { return can_combine(replica); });
  return first == context_.order.end() ? site_.self : *first;
}

// Near siblings' standby waits until a lost combiner would cost much, since it doubles the questions.
std::optional<ReplicaId> Work::standby() const {
  const bool is_long = begun_at_ && site_.peers.reaches_far() &&
                       site_.runtime.now() - *begun_at_ > site_.deadline / long_base_cases_in_a_deadline;
  if (!site_.liveness.siblings_far() && !is_long) {
    return std::nullopt;
  }
  auto fit = context_.order | std::views::filter([this](ReplicaId replica) { return can_combine(replica); }) |
             std::views::drop(1);
  return fit.empty() ? std::nullopt : std::optional(fit.front());
}

std::uint32_t Work::rank() const {
  return static_cast<std::uint32_t>(std::ranges::find(context_.order, site_.self) - context_.order.begin());
}

peer::Stamp Work::best_base() const {
  return base_ ? base_->stamp() : peer::Stamp();
}

void Work::prepare() {
  if (std::exchange(prepared_, true)) {
    return;
  }
  area_.open([this](const auto& open) {
    context_.reached("opened");
    site_.liveness.set_divides_batches(divides_batches(site_, *open->solver));
    peer::RoundMessage message = about(context_.snapshot);
    message.mutable_opened()->set_submission(context_.announcements.announcements().at(site_.self.center).submission());
    *message.mutable_opened()->mutable_outline() = open->area_case->outline();
    std::vector<ReplicaId> to{first_fit()};
    if (const auto second = standby()) {
      to.push_back(*second);
    }
    if (!site_.liveness.steps_aside() && !site_.liveness.stands_by() && offers_outline(site_, message.ByteSizeLong())) {
      site_.outbox.send(to, std::move(message));
    }
  });
}

void Work::begin() {
  begun_at_ = watched_at_ = site_.runtime.now();
  prepare();
  if (arrival_ != Arrival::in_time && !base_) {
    peer::RoundMessage message = about(context_.snapshot);
    message.mutable_best_base();
    site_.outbox.send(site_.outbox.siblings(), std::move(message));
  }
  watch_combiner();
  stand_by_if_second();
}

void Work::stand_by_if_second() {
  if (begun_at_ && !combiner_ && !base_ && context_.announcements.pin() && standby() == site_.self) {
    site_.outbox.count("stood_by");
    start_combiner(true);
  }
}

void Work::claim_turn() {
  if (combiner_ && !combiner_->standby() && !base_) {
    peer::RoundMessage message = about(context_.snapshot);
    *message.mutable_best_base() = *context_.announcements.pin();
    site_.outbox.broadcast(std::move(message));
  }
}

void Work::combine() {
  combine_when_pinned_ = !context_.announcements.pin();
  if ((combiner_ && !combiner_->standby()) || combine_when_pinned_) {
    return;
  }
  site_.outbox.count(rank() == 0 ? "combined" : "combined_in_place_of_another");
  if (combiner_ && !base_) {
    combiner_->set_standby(false);
  } else {
    start_combiner(false);
  }
}

void Work::start_combiner(bool as_standby) {
  note_under_way();
  combiner_ = std::make_unique<Combiner>(site_, site_.settings, site_.ledger, context_.announcements, details_, rank(),
                                         context_.deadline.at(), cancellation_timer_.cancellation(),
                                         [this](auto base, auto whole) { spread(std::move(base), std::move(whole)); });
  combiner_->set_standby(as_standby);
  if (base_) {
    combiner_->follow(*base_);
    return;
  }
  solver::PerCenter<Offer> offers;
  for (const auto& [center, offer] : offers_) {
    if (offer.first == context_.announcements.announcements().at(center).submission()) {
      offers[center] = offer.second;
    }
  }
  combiner_->solve_base(std::move(offers));
}

void Work::pinned() {
  if (auto early = std::exchange(early_base_, std::nullopt)) {
    receive(early->from, std::move(early->message));
  }
  if (combine_when_pinned_) {
    combine();
  }
  serve_held();
}

void Work::serve(const Asked& asked) {
  note_under_way();
  const peer::Stamp& stamp = asked->message.common().stamp();
  const auto& pin = context_.announcements.pin();
  if (pin && !same(pin_stamp(stamp), *pin)) {
    site_.outbox.count("dropped_for_pin");
  } else if ((base_ && (catching_up(asked) || leaves_to_siblings(asked))) ||
             (!asked->message.has_details() && !site_.liveness.reachable(site_.center()))) {
    // Without its siblings, the details of its answers would be nowhere else, and it could not seal them.
    site_.outbox.decline(*asked, peer::DECLINE_REASON_BUSY);
  } else if (asked->message.common().has_question() &&
             site_.outbox.open_questions(asked->from) > most_questions_of(asked->from.center, site_)) {
    site_.outbox.count("question_declined");
    site_.outbox.decline(*asked, peer::DECLINE_REASON_BUSY);
  } else if (!pin || better_base(stamp, best_base())) {
    if (held_.size() < most_held) {
      held_.push_back({asked, site_.runtime.now()});
    }
  } else if (const auto duty = Duty::against(*pin, asked)) {
    serve_base_case(*duty);
  } else if (const auto outage_duty = Duty::against(best_base(), asked); !outage_duty) {
    site_.outbox.count("dropped_for_base");
    compare_bases(asked->from);
  } else if (state_ == State::outages) {
    attempt_->serve(*outage_duty);
  } else {
    site_.outbox.decline(*asked, peer::DECLINE_REASON_LOST);
  }
}

void Work::serve_base_case(const Duty& duty) {
  if (duty->has_details()) {
    details_.serve(duty);
  } else if (duty->common().has_question()) {
    area_.open([this, duty](const auto& open) { details_.answer(scope_, duty, open->area_case); });
  } else if (duty->common().has_outline()) {
    area_.open([this, duty](const auto& open) {
      center::Response response;
      *response.mutable_common()->mutable_outline() = open->area_case->outline();
      site_.outbox.respond(duty, std::move(response));
    });
  }
}

void Work::serve_held() {
  for (const Held& held : std::exchange(held_, {})) {
    serve(held.asked);
  }
}

// The first replica of a center to have its area open is a good one to ask.
void Work::receive(ReplicaId from, peer::Opened opened) {
  const Offer offer{from.index, share(std::move(*opened.mutable_outline()))};
  offers_.try_emplace(from.center, opened.submission(), offer);
  if (combiner_ && opened.submission() == context_.announcements.announcements().at(from.center).submission()) {
    combiner_->offer(from.center, offer);
  }
}

void Work::receive(ReplicaId from, peer::Base base) {
  const auto& pin = context_.announcements.pin();
  if (!pin) {
    early_base_ = {from, std::move(base)};
  } else if (same(pin_stamp(base.stamp()), *pin)) {
    // Outside the tree, others pass a base on only to a replica that has missed it.
    if (arrival_ == Arrival::just_started && !base_ && from.center != CenterId{base.author()} &&
        !base.goes_down_a_tree()) {
      arrival_ = Arrival::missed_base;
    }
    if (base.goes_down_a_tree() && from.center != site_.self.center && better_base(base.stamp(), best_base())) {
      pass_down(base, false);
    }
    base.clear_goes_down_a_tree();
    adopt(share(std::move(base)));
  } else {
    site_.outbox.count("dropped_for_pin");
  }
}

void Work::spread(peer::Base base) {
  peer::RoundMessage message = about(context_.snapshot);
  *message.mutable_base() = base;
  site_.outbox.broadcast(std::move(message));
  adopt(share(std::move(base)));
}

// A base grows with the centers, so a copy for every replica would fill the combiner's link for seconds. One that the
// tree misses gets it from the first that asks it for anything.
void Work::pass_down(peer::Base base, bool is_root) {
  std::vector<ReplicaId> to(site_.outbox.siblings().begin(), site_.outbox.siblings().end());
  for (const Center& center : site_.membership.centers) {
    const CenterId delegate = delegate_of(center.id, base).value_or(center.id);
    if (center.id == site_.self.center || !(delegate == center.id ? is_root : delegate == site_.self.center)) {
      continue;
    }
    const auto lead = base.leads().find(raw(center.id));
    if (const ReplicaId first{center.id, lead == base.leads().end() ? 0 : lead->second % center.replicas};
        site_.liveness.fit(first)) {
      to.push_back(first);
    } else {
      std::ranges::copy(site_.membership.replicas_of(center.id), std::back_inserter(to));
    }
  }
  peer::RoundMessage message = about(context_.snapshot);
  base.set_goes_down_a_tree(true);
  *message.mutable_base() = std::move(base);
  site_.outbox.send(to, std::move(message));
}

// Siblings get the whole result at once, so that it outlasts this replica.
void Work::spread(peer::Base base, peer::BaseResult whole) {
  center::IntraCenterMessage message;
  message.set_snapshot(raw(context_.snapshot));
  *message.mutable_base_result() = whole;
  whole_results_[base.stamp().base()].set(share(std::move(whole)));
  if (site_.has_many_centers() && site_.peers.reaches_far()) {
    pass_down(base, true);
    adopt(share(std::move(base)));
  } else {
    spread(std::move(base));
  }
  site_.outbox.tell(site_.outbox.siblings(), std::move(message));
}

// Nothing ever stands in for an answer that is gone: the batches that used it are solved again.
void Work::reopen(const std::vector<solver::AnswerId>& lost) {
  site_.outbox.count("fresh_attempt");
  site_.outbox.count("batches_reopened");
  peer::Base base = *base_;
  base.mutable_stamp()->set_attempt(next_attempt(base.stamp(), rank()));
  base.clear_lost_answers();
  for (const solver::AnswerId answer : lost) {
    base.add_lost_answers(raw(answer));
  }
  attempt_scope_->after({}, [this, base] { spread(base); });
}

void Work::adopt(std::shared_ptr<const peer::Base> base) {
  if (!better_base(base->stamp(), best_base())) {
    return;
  }
  if (base_) {
    site_.outbox.count("base_replaced");
  } else if (arrival_ != Arrival::in_time) {
    center::IntraCenterMessage message;
    message.set_snapshot(raw(context_.snapshot));
    *message.mutable_rejoined() = base->stamp();
    site_.outbox.tell(site_.outbox.siblings(), std::move(message));
  }
  state_ = State::outages;
  base_ = std::move(base);
  details_.follow(*base_);
  context_.reached("base");
  context_.deadline.entered(peer::STAGE_OUTAGES);
  attempt_scope_ = std::make_unique<Scope>(site_.runtime);
  const Task give_up = [this] {
    site_.outbox.count("attempt_lost");
    site_.outbox.decline_all(base_->stamp(), peer::DECLINE_REASON_LOST);
    state_ = State::given_up;
    arrival_ = Arrival::in_time;  // For the next attempt.
    attempt_scope_.reset();
    attempt_.reset();
  };
  attempt_ = std::make_unique<SolveAttempt>(
      site_,
      Solve{.host = site_,
            .area = area_,
            .details = details_,
            .scope = *attempt_scope_,
            .announcements = context_.announcements.announcements(),
            .base = base_,
            .is_latecomer = is_latecomer(),
            .whole = whole_results_[base_->stamp().base()],
            .deadline = context_.deadline.at(),
            .cancellation = cancellation_timer_.cancellation(),
            .reached = context_.reached,
            .outages_finished = [this] { context_.deadline.entered(peer::STAGE_SEALING); },
            .lost = give_up,
            .reopen = [this](const auto& lost) { reopen(lost); },
            .stored = [this](store::Saved saved) { context_.deadline.stored(saved); }},
      attempt_.get());
  if (arrival_ != Arrival::in_time) {
    attempt_->settle();  // It declines all work until then.
  }
  if (combiner_ && combiner_->standby()) {
    combiner_->rest();
  } else if (combiner_) {
    combiner_->follow(*base_);
  }
  serve_held();
}

void Work::receive(ReplicaId from, const peer::Stamp& best_base) {
  if (!best_base.pin().empty()) {  // A pin without a base is a combiner's claim.
    note_under_way();
  }
  if (better_base(this->best_base(), best_base)) {
    peer::RoundMessage message = about(context_.snapshot);
    *message.mutable_base() = *base_;
    site_.outbox.count("base_resent");
    site_.outbox.send(from, std::move(message));
  } else if (better_base(best_base, this->best_base())) {
    compare_bases(from);
  }
}

// A base is large, so one request for it is under way at a time.
void Work::compare_bases(ReplicaId with) {
  const Instant now = site_.runtime.now();
  if (compared_at_ && now - *compared_at_ < site_.liveness.patience(with.center)) {
    return;
  }
  compared_at_ = now;
  peer::RoundMessage message = about(context_.snapshot);
  *message.mutable_best_base() = best_base();
  site_.outbox.send(with, std::move(message));
}

void Work::receive(ReplicaId from, center::IntraCenterMessage message) {
  if (message.has_details()) {
    details_.keep(from, std::move(*message.mutable_details()));
    if (attempt_) {
      attempt_->review_batches();
    }
  } else if (message.has_unused()) {
    details_.drop(message.unused());
  } else if (message.has_base_result()) {
    const auto whole = share(std::move(*message.mutable_base_result()));
    whole_results_[digest_of(*whole)].set(whole);
  } else if (attempt_ && message.has_finished()) {
    attempt_->keep(from, std::move(*message.mutable_finished()));
  } else if (attempt_ && message.has_past_fast_path()) {
    attempt_->pass_fast_path(std::move(*message.mutable_past_fast_path()));
  } else if (attempt_ && message.has_rejoined() && same(message.rejoined(), base_->stamp())) {
    attempt_->brief(from);
  } else if (attempt_ && message.has_relayed()) {
    attempt_->keep(std::move(*message.mutable_relayed()));
  }
}

void Work::rebuild(store::Rebuilt done) {
  attempt_ ? attempt_->rebuild(std::move(done)) : done(nullptr);
}

void Work::tick(std::optional<Instant> next_deadline) {
  if (under_way()) {
    cancellation_timer_.tick(context_.deadline.at(), next_deadline);
  }
  review_held();
  watch_combiner();
  // Overload makes each driver look failed as soon as it has begun, so only those that are down make room for more.
  const auto is_connected = [this](ReplicaId replica) { return site_.outbox.connected(replica); };
  if (begun_at_ && !base_ && std::ranges::count_if(context_.order.first(rank()), is_connected) <= prompt_handovers) {
    stand_by_if_second();
  }
  if (begun_at_) {
    // Across a wide area siblings follow each other closely, since what they find spares all others the wait.
    const Duration age = site_.runtime.now() - *begun_at_;
    if (site_.peers.reaches_far()) {
      site_.liveness.follow_siblings(site_.liveness.probe_period(age / 32));
    } else {
      const Duration period = site_.liveness.probe_period(age);
      site_.liveness.watch_siblings(site_.has_many_centers() ? period : std::min(period, longest_sibling_silence));
    }
  }
  details_.restore_from_siblings(scope_);
  details_.pass_on_unused();
  if (attempt_) {
    attempt_->review_answerers();
    attempt_->review_batches();
  }
}

void Work::review_held() {
  if (held_.empty()) {
    return;
  }
  const auto patiences_waited = [this](const Held& held) {
    return (site_.runtime.now() - held.since) / site_.liveness.patience(held.asked->from.center);
  };
  const Held& chosen = held_[site_.runtime.random() % held_.size()];
  if (patiences_waited(chosen) >= 1 && !chosen.asked->message.common().stamp().base().empty()) {
    compare_bases(chosen.asked->from);
    if (arrival_ == Arrival::just_started) {
      arrival_ = Arrival::missed_base;
    }
  }
  std::erase_if(held_, [&](const Held& held) {
    const bool stale = catching_up(held.asked) || patiences_waited(held) >= patiences_held;
    if (stale) {
      site_.outbox.decline(*held.asked, peer::DECLINE_REASON_BUSY);
    }
    return stale;
  });
}

// It has much to fetch and to compute, which its siblings have done already.
bool Work::catching_up(const Asked& asked) const {
  const bool ready = state_ == State::given_up || (state_ == State::outages && attempt_->settled());
  return arrival_ == Arrival::missed_base && !ready && !site_.outbox.siblings().empty() &&
         !asked->message.common().stamp().base().empty();
}

// They have done the work or begun it, and among many centers a second lead or sealer would ask all of those again. A
// caller that comes back has found no other, as when they are all latecomers, and so would every later one.
bool Work::leaves_to_siblings(const Asked& asked) {
  if (!is_latecomer() || asked->message.common().stamp().base().empty()) {
    return false;
  }
  if (!left_to_siblings_.insert(asked->message.common().nonce()).second) {
    arrival_ = Arrival::in_time;
  }
  return is_latecomer();
}

bool Work::is_latecomer() const {
  const auto is_fit = [this](ReplicaId sibling) { return site_.liveness.fit(sibling); };
  return arrival_ == Arrival::missed_base && site_.has_many_centers() &&
         std::ranges::count_if(site_.outbox.siblings(), is_fit) >= site_.center().majority();
}

// The wait counts from when the last one seemed to fail, which all see at about the same time.
bool Work::has_its_turn(ReplicaId combiner) {
  const Instant now = site_.runtime.now();
  const ReplicaId last = std::exchange(nominee_, combiner).value_or(combiner);
  const bool may_still_finish = site_.outbox.connected(last) && !context_.deadline.is_overdue_at(last);
  if (last != combiner && may_still_finish && ++handovers_ > prompt_handovers) {
    const int doublings = std::min(handovers_ - prompt_handovers - 1, most_doublings);
    next_turn_at_ =
        now + std::min(site_.liveness.patience(last.center) * (1 << doublings), Duration(site_.settings.deadline) / 8);
  }
  return now >= next_turn_at_;
}

void Work::watch_combiner() {
  if (!begun_at_ || (combiner_ && !combiner_->standby())) {
    return;
  }
  const ReplicaId combiner = first_fit();
  if (!has_its_turn(combiner)) {
    return;
  }
  const Instant now = site_.runtime.now();
  const Duration age = now - *begun_at_;
  // With more than this ahead, it neither watches nor combines yet.
  const auto most_ahead = first_watchers + 1 + age / std::min(watcher_joins_after, site_.deadline / 4);
  // One that is distant lets another go first, wherever it stands in the order.
  int ahead = can_combine(site_.self) ? 0 : 1;
  for (auto next = context_.order.begin(); *next != site_.self && ahead < most_ahead; ++next) {
    ahead += can_combine(*next) ? 1 : 0;
  }
  // Those ahead may answer probes and still get nowhere, as when they cannot reach some center that we can.
  if (site_.outbox.stalled_since(*begun_at_) >= ahead * Duration(site_.settings.deadline) / 4) {
    combine();
    return;
  }
  const Duration period = std::max(site_.liveness.patience(combiner.center) / 2, site_.liveness.probe_period(age / 2));
  if (age < (ahead - first_watchers) * site_.liveness.stretched(watcher_joins_after) || now - watched_at_ < period) {
    return;
  }
  watched_at_ = now;
  site_.liveness.watch_at_once(combiner, period / 2);
  peer::RoundMessage message = about(context_.snapshot);
  message.mutable_combine();
  site_.outbox.send(combiner, std::move(message));
}

}  // namespace tieline::round
