#include "messaging/calls.hpp"

#include <algorithm>

namespace tieline::messaging {
namespace {

using namespace std::chrono_literals;

/// At most one call in twenty is doubled for mere lateness, so overload cannot feed on itself.
constexpr double credit_per_call = 0.05;
constexpr double most_credit = 8;
constexpr int samples_before_hedging = 4;
constexpr Duration ask_again_after = 400ms;
constexpr Duration longest_hold = 250ms;
constexpr Duration review_gap_per_call = 500us;
constexpr Duration longest_review_gap = 250ms;
/// Even a call among many is probed so often, which lets word of progress go round.
constexpr int least_probes_in_a_deadline = 15;

bool answers(const center::Request& request, const center::Response& response) {
  return static_cast<int>(request.kind_case()) == static_cast<int>(response.kind_case()) &&
         static_cast<int>(request.common().kind_case()) == static_cast<int>(response.common().kind_case());
}

}  // namespace

Calls::Running Calls::prepare(const Scope& scope, const peer::Stamp& stamp, Call call) {
  call.request.mutable_common()->set_nonce(context_.runtime.random());
  *call.request.mutable_common()->mutable_stamp() = stamp;
  hedge_credit_ = std::min(hedge_credit_ + credit_per_call, most_credit);
  return {std::move(call), scope.alive()};
}

void Calls::launch(Running call) {
  call.started_at = context_.runtime.now();
  const ReplicaId to = first_choice(call);
  const std::uint64_t nonce = call.request.common().nonce();
  send(running_.insert_or_assign(nonce, std::move(call)).first->second, to);
}

void Calls::start(const Scope& scope, const peer::Stamp& stamp, Call call) {
  launch(prepare(scope, stamp, std::move(call)));
}

Duration Calls::usual_latency(CenterId center, CallKind call_kind) const {
  const auto found = latencies_.find({center, call_kind});
  return found == latencies_.end() ? Duration() : found->second.mean;
}

Duration Calls::longest_exchange() const {
  Duration longest{};
  for (const auto& [key, latency] : latencies_) {
    longest = std::max(longest, key.second == CallKind::newton ? latency.mean : Duration());
  }
  return longest;
}

ReplicaId Calls::partner_in(CenterId center) const {
  return {center, (context_.self.index + raw(context_.self.center)) % context_.membership.at(center).replicas};
}

// A center that takes at most half as long as the slowest can be asked that much later at no cost. One asker's
// questions go to one of its replicas, so that they can share a frame.
void Calls::gather(const Scope& scope, const peer::Stamp& stamp, std::vector<Call> calls) {
  const auto open = std::make_shared<int>(static_cast<int>(calls.size()));
  std::erase_if(exchanges_, [](const auto& exchange) { return exchange.expired(); });
  Duration slack{};
  if (*open > few_centers && calls.front().call_kind != CallKind::waiting) {
    exchanges_.push_back(open);
    for (const Call& call : calls) {
      slack = std::max(slack, usual_latency(call.center, call.call_kind) / 2);
    }
  }
  for (Call& call : calls) {
    const Duration usual = usual_latency(call.center, call.call_kind);
    const bool is_quick = usual > Duration() && usual <= slack;
    if (const ReplicaId partner = partner_in(call.center);
        is_quick && !call.preferred && !context_.has_one_worker(call.center) && !liveness_.lagging(partner)) {
      call.preferred = partner.index;
    }
    Running running = prepare(scope, stamp, std::move(call));
    running.open = open;
    if (!is_quick || exchanges_.size() == 1) {
      launch(std::move(running));
      continue;
    }
    if (held_.empty()) {
      scope_.after(std::min(slack, longest_hold), [this] { release_held(); });
    }
    held_.push_back(std::move(running));
  }
}

// What one task sends to one replica shares a frame.
void Calls::release_held() {
  for (Running& call : std::exchange(held_, {})) {
    if (*call.alive) {
      launch(std::move(call));
    }
  }
  outbox_.count("held_questions_sent");
}

bool Calls::suits(const Call& call, ReplicaId replica) const {
  return call.is_poll ? liveness_.trusted(replica) : liveness_.fit(replica);
}

ReplicaId Calls::first_choice(const Call& call) {
  const std::uint32_t replicas = context_.membership.at(call.center).replicas;
  std::uint32_t& turn = turns_.try_emplace(call.center, context_.self.index + raw(context_.self.center)).first->second;
  const std::uint32_t first = call.preferred.value_or(context_.has_one_worker(call.center) ? 0 : turn);
  std::optional<ReplicaId> lagging;
  for (std::uint32_t step = 0; step < replicas; ++step) {
    const ReplicaId replica{call.center, (first + step) % replicas};
    if (!suits(call, replica)) {
      continue;
    }
    if (call.preferred) {
      return replica;
    }
    if (!liveness_.lagging(replica)) {
      turn = replica.index + 1;
      return replica;
    }
    lagging = lagging.value_or(replica);
  }
  turn += call.preferred ? 0 : 1;
  return lagging.value_or(ReplicaId{call.center, first % replicas});
}

Duration Calls::pause_after_busy(const Running& call) const {
  const Instant now = context_.runtime.now();
  const Duration grown =
      std::max(liveness_.stretched(ask_again_after), (now - call.first_declined_at.value_or(now)) / 4);
  return std::max(ask_again_after, std::min(grown, context_.deadline / 20));
}

std::optional<ReplicaId> Calls::next_choice(const Running& call) {
  const std::uint32_t replicas = context_.membership.at(call.center).replicas;
  // An isolated replica is the last resort, since it may hold what the others have lost.
  const bool is_lost_somewhere = std::ranges::count(call.legs, peer::DECLINE_REASON_LOST, &Leg::decline_reason) > 0;
  const bool all_declined = std::ranges::all_of(call.legs, [&](const Leg& leg) {
    return leg.decline_reason != peer::DECLINE_REASON_NONE || (is_lost_somewhere && liveness_.gone(leg.to));
  });
  for (std::uint32_t step = 1; step <= replicas; ++step) {
    const ReplicaId replica{call.center, (call.legs.back().to.index + step) % replicas};
    const auto tried = std::ranges::find(call.legs, replica, &Leg::to);
    const bool open = tried == call.legs.end() || (tried->decline_reason == peer::DECLINE_REASON_BUSY &&
                                                   context_.runtime.now() - tried->checked_at > pause_after_busy(call));
    if (!open || !(all_declined ? liveness_.trusted(replica) : liveness_.fit(replica))) {
      continue;
    }
    if (std::ranges::all_of(call.legs, [&](const Leg& leg) {
          return leg.decline_reason != peer::DECLINE_REASON_NONE || liveness_.trusted(leg.to) ||
                 liveness_.outlived(replica, leg.to);
        })) {
      return replica;
    }
    liveness_.watch(replica, {});
  }
  return std::nullopt;
}

void Calls::transmit(const Running& call, Leg& leg) {
  leg.sent_at = leg.checked_at = context_.runtime.now();
  leg.leaving = std::cmp_greater(call.request.ByteSizeLong(), overtaken_bytes);
  outbox_.send(leg.to, call.request);
}

void Calls::send(Running& call, ReplicaId to) {
  std::erase_if(call.legs, [&](const Leg& leg) { return leg.to == to; });
  transmit(call, call.legs.emplace_back(Leg{.to = to}));
}

void Calls::receive(ReplicaId from, center::Response response) {
  liveness_.heard(from);
  const std::uint64_t nonce = response.common().nonce();
  const auto found = running_.find(nonce);
  if (found == running_.end() || !*found->second.alive) {
    return;
  }
  Running& call = found->second;
  const auto leg = std::ranges::find(call.legs, from, &Leg::to);
  const peer::DeclineReason decline_reason = response.common().decline_reason();
  const bool fits =
      leg != call.legs.end() && (decline_reason != peer::DECLINE_REASON_NONE || answers(call.request, response));
  const auto result =
      Result::against(call.request.common().stamp(), share(Received<center::Response>{from, std::move(response)}));
  if (!fits || !result) {
    outbox_.count("dropped_for_pin");
    return;
  }
  if (decline_reason != peer::DECLINE_REASON_NONE) {
    leg->decline_reason = decline_reason;
    leg->checked_at = context_.runtime.now();
    if (decline_reason == peer::DECLINE_REASON_BUSY) {
      call.first_declined_at = call.first_declined_at.value_or(leg->checked_at);
      liveness_.mark_lagging(from);
      if (call.legs.size() > 1 && std::ranges::count(call.legs, peer::DECLINE_REASON_NONE, &Leg::decline_reason) == 0) {
        liveness_.probe(from, {});  // Its replicas may have lost each other, which only a probe's reply says.
      }
    }
    review(nonce);
    return;
  }
  if (has_snapshot(call.request.common().stamp())) {
    outbox_.note_progress();
  }
  if (call.call_kind == CallKind::question) {
    any_question_.add(context_.runtime.now() - leg->sent_at);
  }
  if (call.call_kind != CallKind::waiting) {
    latencies_[{call.center, call.call_kind}].add(context_.runtime.now() - leg->sent_at);
    std::for_each(call.legs.begin(), leg, [this](const Leg& loser) { liveness_.mark_lagging(loser.to); });
  }
  if (call.open) {
    --*call.open;
  }
  running_.extract(found).mapped().done(*result);
}

void Calls::probe_replied(ReplicaId from, const peer::Probe& reply) {
  const Instant asked_at = liveness_.replied(from, reply);
  for (const std::uint64_t nonce : reply.nonces()) {
    const auto found = running_.find(nonce);
    if (found == running_.end() || !*found->second.alive) {
      continue;
    }
    Running& call = found->second;
    const auto leg = std::ranges::find(call.legs, from, &Leg::to);
    if (leg != call.legs.end() && leg->decline_reason == peer::DECLINE_REASON_NONE && !leg->leaving &&
        leg->sent_at <= asked_at) {
      outbox_.count("request_resent");
      transmit(call, *leg);
    }
  }
}

std::set<CenterId> Calls::awaited(const peer::Stamp& stamp) const {
  std::set<CenterId> centers;
  for (const auto& [nonce, call] : running_) {
    if (*call.alive && same(call.request.common().stamp(), stamp)) {
      centers.insert(call.center);
    }
  }
  return centers;
}

bool Calls::hopeless(const Running& call) const {
  return std::ranges::count(call.legs, peer::DECLINE_REASON_LOST, &Leg::decline_reason) > 0 &&
         std::ranges::all_of(context_.membership.replicas_of(call.center), [&](ReplicaId replica) {
           const auto leg = std::ranges::find(call.legs, replica, &Leg::to);
           return liveness_.gone(replica) ||
                  (leg != call.legs.end() && leg->decline_reason != peer::DECLINE_REASON_NONE);
         });
}

bool Calls::late(const Running& call) {
  if (call.call_kind == CallKind::waiting || call.legs.size() > 1 || call.legs.front().leaving || hedge_credit_ < 1 ||
      call.is_among_many() || context_.has_one_worker(call.center) || liveness_.congested(call.center)) {
    return false;
  }
  // A batch is dear, so it is doubled only when there is nothing else to do.
  if (call.call_kind == CallKind::batch && outbox_.idle_since(call.started_at) < 2 * any_question_.mean) {
    return false;
  }
  const LatencyEstimate& usual = latencies_[{call.center, call.call_kind}];
  return usual.samples >= samples_before_hedging &&
         context_.runtime.now() - call.started_at > liveness_.patience(call.center) + 3 * usual.mean + 4 * usual.spread;
}

void Calls::review(std::uint64_t nonce) {
  const auto found = running_.find(nonce);
  if (found == running_.end() || !*found->second.alive) {
    return;
  }
  Running& call = found->second;
  if (hopeless(call)) {
    running_.extract(found).mapped().lost();
    return;
  }
  const bool attended = std::ranges::any_of(call.legs, [&](const Leg& leg) {
    return leg.decline_reason == peer::DECLINE_REASON_NONE &&
           (suits(call, leg.to) || (call.call_kind == CallKind::batch && liveness_.worth_awaiting(leg.to)));
  });
  // A replica may answer probes and yet be stuck, as when it alone cannot reach some center.
  const bool stuck = has_snapshot(call.request.common().stamp()) &&
                     outbox_.stalled_since(call.legs.back().sent_at) > context_.deadline / 5;
  const bool slow = attended && !stuck;
  if (slow && !late(call)) {
    return;
  }
  if (const auto next = next_choice(call)) {
    hedge_credit_ -= slow ? 1 : 0;
    if (std::ranges::count(call.legs, peer::DECLINE_REASON_NONE, &Leg::decline_reason) > 0) {
      outbox_.count(slow ? "hedge_for_lateness" : (attended ? "hedge_for_stall" : "hedge_for_silence"));
      if (call.call_kind == CallKind::batch) {
        outbox_.count("batch_doubled");
      }
    }
    send(call, *next);
  }
}

// An exchange among many centers has so many messages that a little loss strikes most of them. Patience is no measure
// for those, since it grows with the centers, and with the loss itself.
bool Calls::is_overdue(const Running& call, Duration age) const {
  const auto usual = latencies_.find({call.center, call.call_kind});
  return context_.has_many_centers() && call.call_kind != CallKind::batch && usual != latencies_.end() &&
         usual->second.samples > 0 && age > 2 * usual->second.mean + 4 * usual->second.spread;
}

// Probes thin out as a wait grows and as the center's answers slow down, so a saturated machine sees few of them.
bool Calls::probe_due(const Running& call, const Leg& leg, bool closely) {
  const Instant now = context_.runtime.now();
  if (!closely && now - leg.checked_at < context_.deadline / least_probes_in_a_deadline) {
    return false;
  }
  if (closely && leg.checked_at == leg.sent_at && is_overdue(call, now - leg.sent_at)) {
    return true;
  }
  // A center's one worker is watched by its siblings, which tell all when it falls silent.
  const bool is_watched = context_.has_one_worker(call.center) && context_.membership.at(call.center).replicas > 2 &&
                          leg.to.index == 0 && !call.is_poll;
  const Duration least =
      std::max(is_watched ? 2 * liveness_.patience(call.center) : liveness_.patience(call.center) / 2,
               latencies_[{call.center, CallKind::question}].mean);
  const Duration age = now - leg.sent_at;
  Duration period = std::max(least, liveness_.probe_period(age));
  // All centers wait for the same few. And where there is no sibling to turn to, a probe finds only a lost request.
  if (context_.has_many_centers() && ((call.call_kind == CallKind::waiting && !call.is_due_soon) ||
                                      context_.membership.at(call.center).replicas == 1)) {
    const Duration thinned = period * std::ssize(context_.membership.centers) / few_centers;
    period = std::max(period, std::min(thinned, context_.deadline / least_probes_in_a_deadline));
  }
  // A replica that replies to other things is alive, but may still have lost this request.
  const bool quiet = liveness_.heard_at(leg.to) < now - period;
  return now - leg.checked_at > (quiet ? period : std::max(3 * least, period * 3 / 2));
}

void Calls::send_probes() {
  std::map<ReplicaId, std::vector<std::uint64_t>> due;
  // One call among many stands for all, or a replica that is cut off would be slow to find that out.
  bool has_sample = false;
  for (const auto& [nonce, call] : running_) {
    const bool closely =
        !call.is_among_many() || (call.center != context_.self.center && !std::exchange(has_sample, true));
    for (const Leg& leg : call.legs) {
      if (leg.decline_reason == peer::DECLINE_REASON_NONE && probe_due(call, leg, closely) &&
          liveness_.trusted(leg.to)) {
        due[leg.to];
      }
    }
  }
  for (auto& [nonce, call] : running_) {
    for (Leg& leg : call.legs) {
      if (const auto probe = due.find(leg.to); probe != due.end() && leg.decline_reason == peer::DECLINE_REASON_NONE) {
        leg.leaving = leg.leaving && outbox_.still_sending(leg.to);
        if (!leg.leaving) {
          probe->second.push_back(nonce);
        }
        leg.checked_at = context_.runtime.now();
      }
    }
  }
  for (const auto& [replica, nonces] : due) {
    liveness_.probe(replica, nonces);
  }
}

// Thousands of calls are looked over less often, so that this takes the same small share of the time.
bool Calls::review_due() const {
  const Duration gap = std::min(std::ssize(running_) * review_gap_per_call, longest_review_gap);
  return !context_.has_many_centers() || context_.runtime.now() - gap >= reviewed_at_;
}

void Calls::tick() {
  reviewed_at_ = context_.runtime.now();
  std::erase_if(running_, [](const auto& entry) { return !*entry.second.alive; });
  std::vector<std::uint64_t> nonces;
  nonces.reserve(running_.size());
  for (const auto& [nonce, call] : running_) {
    nonces.push_back(nonce);
  }
  for (const std::uint64_t nonce : nonces) {
    review(nonce);
  }
  send_probes();
}

}  // namespace tieline::messaging
