#include "ledger/version_gate.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "ledger/rows.hpp"

namespace tieline::ledger {
namespace {

constexpr Duration time_to_answer = std::chrono::seconds(1);

}  // namespace

ProtocolStatus VersionGate::status_by_seats() const {
  ProtocolStatus status{.supported = context_.supported};
  const Protocol active = context_.log.protocol();
  if (active == 0) {
    return status;
  }
  status.active = active;
  for (const ReplicaId replica : context_.everyone) {
    if (const Protocol newest = context_.log.seat(replica).newest_protocol; newest > active) {
      status.next = std::min(newest, status.next.value_or(newest));
    }
  }
  if (!status.next) {
    return status;
  }
  // One that is down, or waits for a new seat, may be on its way back to the old program.
  std::ranges::copy_if(context_.everyone, std::back_inserter(status.held_back_by), [&](ReplicaId replica) {
    return context_.log.seat(replica).newest_protocol <= active || !context_.link.connected(replica) ||
           survey_.awaits_seat(replica);
  });
  return status;
}

// A frozen replica keeps its connections.
ProtocolStatus VersionGate::status() const {
  ProtocolStatus status = status_by_seats();
  if (status.next && called_at_ && context_.runtime.now() - *called_at_ > context_.crowd() * time_to_answer) {
    std::set<ReplicaId> all(status.held_back_by.begin(), status.held_back_by.end());
    std::ranges::copy(unanswered(), std::inserter(all, all.end()));
    status.held_back_by.assign(all.begin(), all.end());
  }
  return status;
}

// In a crowd, each center looks after its own.
std::vector<ReplicaId> VersionGate::unanswered() const {
  std::vector<ReplicaId> replicas = context_.others();
  std::erase_if(replicas, [this](ReplicaId replica) {
    return !called_at_ || survey_.is_heard_since(replica, *called_at_) ||
           (context_.crowd() > 1 && replica.center != context_.self.center);
  });
  return replicas;
}

void VersionGate::decided(const peer::Record& record) {
  if (record.activates() > 0) {
    called_at_.reset();
  } else if (activated_by(record)) {
    if (unanswered().empty()) {
      called_at_ = context_.runtime.now();
    }
    peer::LedgerMessage call;
    call.set_roll_call(context_.runtime.random());
    context_.send(unanswered(), std::move(call));
  }
}

std::optional<peer::Record> VersionGate::joining() const {
  peer::Record record;
  *record.mutable_joined() = survey_.newcomers();
  const bool is_supported = context_.log.protocol() >= context_.supported.oldest;
  // The first record cannot wait for every founder, and a model that needs a later version gives no solution before it.
  const auto is_new = [this](const peer::Boot& boot) { return context_.log.seat(replica_of(boot)).since == 0; };
  const bool is_founding = !context_.log.latest_published() && context_.log.amendment().revision() == 0 &&
                           std::ranges::any_of(record.joined().boots(), is_new);
  if (is_supported && !is_founding) {
    return record;
  }
  std::map<ReplicaId, Protocol> newest;
  for (const ReplicaId replica : context_.everyone) {
    newest[replica] = context_.log.seat(replica).newest_protocol;
  }
  for (const peer::Boot& boot : record.joined().boots()) {
    newest[replica_of(boot)] = boot.newest_protocol();
  }
  const Protocol common = std::ranges::min(newest | std::views::values);
  if (is_supported && common <= context_.log.protocol()) {
    return record;
  }
  if (common < context_.supported.oldest && context_.log.protocol() > 0) {
    return std::nullopt;
  }
  record.set_activates(std::max(common, context_.supported.oldest));
  return record;
}

std::optional<Protocol> VersionGate::activated_by(const peer::Record& record) const {
  if (!record.has_published() || context_.supported.newest <= context_.log.protocol()) {
    return std::nullopt;
  }
  const ProtocolStatus upgrade = status_by_seats();
  return upgrade.held_back_by.empty() ? upgrade.next : std::nullopt;
}

void VersionGate::expect(const peer::Record& record, Instant until) {
  if (activated_by(record) && !roll_call_.awaited_until()) {
    roll_call_.begin(until);
  }
}

void VersionGate::activate_with(peer::Record& record) const {
  if (const std::optional<Protocol> next = activated_by(record); next && roll_call_.finds_all()) {
    record.set_activates(*next);
  }
}

// One whose version is older than this log's is merely behind.
void VersionGate::hear(ReplicaId replica, Protocol protocol) {
  if (context_.supported.contains(protocol) || protocol < context_.log.protocol()) {
    unintelligible_.erase(replica);
  } else {
    unintelligible_.insert(replica);
    theirs_ = protocol;
  }
}

// A shorter log may lack an activation. A later version counts only once the chain has vouched for its record.
void VersionGate::hear(ReplicaId replica, const peer::LedgerMessage& message) {
  const bool is_telling = message.position() >= context_.log.position();
  hear(replica, is_telling ? std::min(message.protocol(), context_.protocol()) : context_.protocol());
}

std::optional<std::string> VersionGate::objection() const {
  if (context_.log.protocol() > context_.supported.newest) {
    return unsupported(context_.log.protocol(), context_.supported);
  }
  if (unintelligible_.empty() || theirs_ < context_.log.protocol() ||
      is_quorum(context_.membership, [this](ReplicaId replica) { return !unintelligible_.contains(replica); })) {
    return std::nullopt;
  }
  return unsupported(theirs_, context_.supported);
}

}  // namespace tieline::ledger
