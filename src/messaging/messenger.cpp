#include "messaging/messenger.hpp"

#include <algorithm>
#include <utility>

namespace tieline::messaging {

Messenger::Messenger(Context context, Handlers handlers)
    : Context(std::move(context)), handlers_(std::move(handlers)) {}

void Messenger::start() {
  started_ = true;
  // Among many centers, any others that have missed it find out by their probes.
  kept_waiting_.insert(outbox.siblings().begin(), outbox.siblings().end());
  liveness.announce_change(has_many_centers() ? std::vector(kept_waiting_.begin(), kept_waiting_.end())
                                              : membership.replicas());
}

void Messenger::wake() {
  liveness.watch_siblings({});
  if (!tick_due_at_) {
    schedule_tick();
  }
}

void Messenger::receive(ReplicaId from, peer::RoundMessage message) {
  note_running();
  if (!membership.has(from) || !(message.has_probe_reply() ? started_ : admits(from))) {
    return;
  }
  for (const std::uint32_t index : message.silent_siblings()) {
    if (membership.has({from.center, index}) && liveness.reported_silent({from.center, index})) {
      scope_.after({}, [this] { review(); });
    }
  }
  switch (message.kind_case()) {
    case peer::RoundMessage::kProbe:
      liveness.answer(from, message.probe());
      break;
    case peer::RoundMessage::kProbeReply:
      take_probe_reply(from, message.probe_reply());
      break;
    case peer::RoundMessage::kRequest: {
      center::Request request;
      request.set_allocated_common(message.release_request());
      serve(from, std::move(request));
      break;
    }
    case peer::RoundMessage::kResponse: {
      center::Response response;
      response.set_allocated_common(message.release_response());
      calls.receive(from, std::move(response));
      break;
    }
    case peer::RoundMessage::kDecided:
      liveness.heard(from);
      [[fallthrough]];
    default:
      handlers_.from_peer(from, std::move(message));
  }
}

void Messenger::receive(ReplicaId from, center::IntraCenterMessage message) {
  if (message.has_common()) {
    receive(from, std::move(*message.mutable_common()));
    return;
  }
  note_running();
  if (!membership.has(from) || !admits(from)) {
    return;
  }
  if (message.has_request()) {
    serve(from, std::move(*message.mutable_request()));
  } else if (message.has_response()) {
    calls.receive(from, std::move(*message.mutable_response()));
  } else {
    handlers_.from_sibling(from, std::move(message));
  }
}

// A starting replica has its links up, so it must say that it takes no part, or others would wait for it.
bool Messenger::admits(ReplicaId sender) {
  const bool takes_part = handlers_.takes_part();
  if (!takes_part) {
    peer::RoundMessage message;
    message.mutable_probe_reply()->set_starting(true);
    outbox.send(sender, std::move(message));
    kept_waiting_.insert(sender);
  }
  return takes_part;
}

void Messenger::take_probe_reply(ReplicaId from, const peer::Probe& reply) {
  if (reply.starting()) {
    if (liveness.starting(from)) {
      review();
    }
  } else if (reply.changed()) {
    liveness.changed(from, reply);
  } else {
    calls.probe_replied(from, reply);
  }
}

void Messenger::serve(ReplicaId from, center::Request request) {
  const SnapshotId snapshot{request.common().stamp().snapshot()};
  if (!handlers_.is_open(snapshot)) {
    tell_decided(from, snapshot);
  } else if (const Asked asked = outbox.take(from, std::move(request))) {
    handlers_.serve(asked);
  }
}

void Messenger::tell_decided(ReplicaId replica, SnapshotId snapshot) {
  peer::RoundMessage message = about(snapshot);
  message.mutable_decided();
  outbox.send(replica, std::move(message));
}

void Messenger::schedule_tick() {
  // A replica that stands by has only its worker to probe, and the next tick shows whether that has replied.
  constexpr int periods_while_nothing_is_due = 4;
  const bool is_nothing_due = tick_due_at_ && liveness.stands_by() && calls.is_idle() && liveness.is_calm();
  const Duration period = (is_nothing_due ? periods_while_nothing_is_due : 1) * liveness.tick_period();
  tick_due_at_ = runtime.now() + period;
  scope_.after(period, [this] { tick(); });
}

void Messenger::note_running() {
  const Instant now = runtime.now();
  const Instant idle_since = std::max(std::exchange(ran_at_, now), tick_due_at_.value_or(now));
  idle_ = std::max(idle_, now - idle_since);
}

void Messenger::tick() {
  note_running();
  const Duration idle = std::exchange(idle_, {});
  const Duration delay = runtime.now() - *tick_due_at_;
  if (handlers_.has_work()) {
    liveness.tick(delay > Strain::tick_slack ? delay : Duration{}, idle);
  }
  calls.review_due() || !handlers_.has_work() ? review() : handlers_.review();
  if (handlers_.has_work()) {
    schedule_tick();
  } else {
    tick_due_at_.reset();
    liveness.rest();
  }
}

void Messenger::review() {
  handlers_.review();
  calls.tick();
  outbox.forget_abandoned();
}

}  // namespace tieline::messaging
