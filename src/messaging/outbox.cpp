#include "messaging/outbox.hpp"

#include "base/check.hpp"

namespace tieline::messaging {
namespace {

/// A probe's reply may overtake a long response. The request then counts as being served for as long as the
/// response would take at 2 Mbit/s, or a slow link would be asked to carry it again and again.
constexpr Duration slowest_byte = std::chrono::microseconds(4);

}  // namespace

peer::RoundMessage about(SnapshotId snapshot) {
  peer::RoundMessage message;
  message.set_snapshot(raw(snapshot));
  return message;
}

Outbox::Outbox(const Context& context)
    : context_(context), siblings_(context.membership.replicas_of(context.self.center)) {
  std::erase(siblings_, context.self);
}

bool Outbox::connected(ReplicaId replica) const {
  return replica == context_.self ||
         (inside(replica) ? context_.intra_center.connected(replica) : context_.peers.connected(replica));
}

bool Outbox::still_sending(ReplicaId replica) const {
  return inside(replica) ? context_.intra_center.still_sending(replica) : context_.peers.still_sending(replica);
}

void Outbox::count(std::string_view what) const {
  if (context_.counted) {
    context_.counted(what);
  }
}

void Outbox::report_silent(std::vector<std::uint32_t> siblings, const std::vector<std::uint32_t>& urgent,
                           Duration gap) {
  silent_siblings_ = std::move(siblings);
  std::erase_if(reported_, [&](std::uint32_t index) { return std::ranges::count(urgent, index) == 0; });
  if (reported_ != urgent && context_.runtime.now() >= next_report_at_) {
    reported_ = urgent;
    next_report_at_ = context_.runtime.now() + gap;
    count("sibling_reported");
    std::vector<ReplicaId> far = context_.membership.replicas();
    std::erase_if(far, [this](ReplicaId replica) { return inside(replica); });
    send_far(far, {});
  }
}

// All traffic to one replica takes one link, so that a probe does not overtake the request that it asks about.
void Outbox::send(std::span<const ReplicaId> to, peer::RoundMessage message) {
  std::vector<ReplicaId> near;
  std::vector<ReplicaId> far;
  for (const ReplicaId replica : to) {
    (inside(replica) ? near : far).push_back(replica);
  }
  if (!near.empty()) {
    center::IntraCenterMessage wrapped;
    *wrapped.mutable_common() = message;
    context_.intra_center.send(near, std::move(wrapped));
  }
  if (!far.empty()) {
    send_far(far, std::move(message));
  }
}

void Outbox::broadcast(peer::RoundMessage message) {
  std::vector<ReplicaId> others = context_.membership.replicas();
  std::erase(others, context_.self);
  send(others, std::move(message));
}

void Outbox::send(ReplicaId to, center::Request request) {
  const SnapshotId snapshot{request.common().stamp().snapshot()};
  if (inside(to)) {
    center::IntraCenterMessage message;
    message.set_snapshot(raw(snapshot));
    *message.mutable_request() = std::move(request);
    context_.intra_center.send(to, std::move(message));
    return;
  }
  check(request.kind_case() == center::Request::KIND_NOT_SET, "a sibling's request stays in the center");
  peer::RoundMessage message = about(snapshot);
  *message.mutable_request() = std::move(*request.mutable_common());
  send_far(std::span(&to, 1), std::move(message));
}

void Outbox::send_far(std::span<const ReplicaId> to, peer::RoundMessage message) {
  message.mutable_silent_siblings()->Add(silent_siblings_.begin(), silent_siblings_.end());
  context_.peers.send(to, std::move(message));
}

void Outbox::tell(std::span<const ReplicaId> siblings, center::IntraCenterMessage message) {
  if (!siblings.empty()) {
    context_.intra_center.send(siblings, std::move(message));
  }
}

bool Outbox::active(const Service& service) const {
  return !service.request.expired() || service.is_leaving || context_.runtime.now() < service.in_transit_until;
}

Asked Outbox::take(ReplicaId from, center::Request request) {
  Service& service = serving_[{from, request.common().nonce()}];
  if (active(service)) {
    return nullptr;
  }
  auto asked = std::make_shared<const Received<center::Request>>(from, std::move(request));
  service.request = asked;
  return asked;
}

bool Outbox::serving(ReplicaId from, std::uint64_t nonce) const {
  const auto found = serving_.find({from, nonce});
  return found != serving_.end() && active(found->second);
}

int Outbox::open_questions(ReplicaId from) const {
  int count = 0;
  for (auto each = serving_.lower_bound({from, 0}); each != serving_.end() && each->first.first == from; ++each) {
    const Asked asked = each->second.request.lock();
    count += asked && asked->message.common().has_question() ? 1 : 0;
  }
  return count;
}

void Outbox::respond(const Duty& duty, center::Response response) {
  if (has_snapshot(duty->common().stamp())) {
    note_progress();
  }
  respond(duty.received(), std::move(response));
}

void Outbox::decline(const Received<center::Request>& asked, peer::DeclineReason decline_reason) {
  center::Response response;
  response.mutable_common()->set_decline_reason(decline_reason);
  respond(asked, std::move(response));
}

void Outbox::decline_all(const peer::Stamp& stamp, peer::DeclineReason decline_reason) {
  for (const auto& [key, service] : serving_) {
    if (const Asked asked = service.request.lock(); asked && same(asked->message.common().stamp(), stamp)) {
      decline(*asked, decline_reason);
    }
  }
}

void Outbox::forget_abandoned() {
  for (auto& [key, service] : serving_) {
    service.is_leaving = service.is_leaving && still_sending(key.first);
  }
  std::erase_if(serving_, [this](const auto& entry) { return !active(entry.second); });
}

void Outbox::respond(const Received<center::Request>& asked, center::Response response) {
  const peer::Request& request = asked.message.common();
  const auto bytes = static_cast<std::int64_t>(response.ByteSizeLong());
  serving_[{asked.from, request.nonce()}] = {
      .in_transit_until = context_.runtime.now() + (bytes > overtaken_bytes ? bytes * slowest_byte : Duration{}),
      .is_leaving = bytes > overtaken_bytes};
  response.mutable_common()->set_nonce(request.nonce());
  *response.mutable_common()->mutable_stamp() = request.stamp();
  if (inside(asked.from)) {
    center::IntraCenterMessage message;
    message.set_snapshot(request.stamp().snapshot());
    *message.mutable_response() = std::move(response);
    context_.intra_center.send(asked.from, std::move(message));
    return;
  }
  check(response.kind_case() == center::Response::KIND_NOT_SET, "a response to a sibling stays in the center");
  peer::RoundMessage message = about(SnapshotId{request.stamp().snapshot()});
  *message.mutable_response() = std::move(*response.mutable_common());
  send_far(std::span(&asked.from, 1), std::move(message));
}

}  // namespace tieline::messaging
