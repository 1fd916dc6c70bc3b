#include "ledger/version_gate.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "ledger/rows.hpp"

namespace tieline::ledger {
namespace {

constexpr Duration time_to_answer = std::chrono::seconds(1);

}  // namespace

ProtocolStatus VersionGate::status_by_seats() const {
  ProtocolStatus status{.own = context_.protocols};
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
  if (!status.next) {
    return status;
  }
  std::set<ReplicaId> all(status.held_back_by.begin(), status.held_back_by.end());
  std::ranges::copy(withholding(), std::inserter(all, all.end()));
  if (called_at_ && context_.runtime.now() - *called_at_ > context_.crowd() * time_to_answer) {
    std::ranges::copy(unanswered(), std::inserter(all, all.end()));
  }
  status.held_back_by.assign(all.begin(), all.end());
  return status;
}

void VersionGate::hear_roll_call(ReplicaId from, const peer::LedgerMessage& message) {
  roll_call_.hear(from, message);
  if (message.has_present() && BootId{message.boot()} == context_.log.seat(from).boot) {
    if (message.newest_protocol() < context_.log.seat(from).newest_protocol) {
      withholding_[from] = BootId{message.boot()};
    } else {
      withholding_.erase(from);
    }
  }
}

std::vector<ReplicaId> VersionGate::withholding() const {
  std::vector<ReplicaId> replicas;
  for (const auto& [replica, boot] : withholding_) {
    if (context_.log.seat(replica).boot == boot) {
      replicas.push_back(replica);
    }
  }
  if (context_.withholds_offer) {
    replicas.push_back(context_.self);
  }
  return replicas;
}

// In a crowd, each center looks after its own.
std::vector<ReplicaId> VersionGate::looked_after() const {
  std::vector<ReplicaId> replicas = context_.others();
  std::erase_if(replicas,
                [this](ReplicaId each) { return context_.crowd() > 1 && each.center != context_.self.center; });
  return replicas;
}

std::vector<ReplicaId> VersionGate::unanswered() const {
  std::vector<ReplicaId> replicas = looked_after();
  std::erase_if(replicas, [this](ReplicaId each) { return !called_at_ || survey_.is_heard_since(each, *called_at_); });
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
    context_.send(looked_after(), std::move(call));
  }
}

std::optional<peer::Record> VersionGate::joining() const {
  peer::Record record;
  *record.mutable_joined() = survey_.newcomers();
  if (!context_.is_before_its_protocol()) {
    return record;
  }
  // One that is not heard may still run the earlier program, or be on its way back to it.
  if (context_.log.protocol() > 0 && record.joined().boots_size() < std::ssize(context_.everyone)) {
    return std::nullopt;
  }
  record.set_activates(context_.protocols.spoken);
  return record;
}

std::optional<Protocol> VersionGate::activated_by(const peer::Record& record) const {
  if (!record.has_published() || context_.protocols.offered <= context_.log.protocol()) {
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
  if (const std::optional<Protocol> next = activated_by(record);
      next && roll_call_.finds_all() && withholding().empty()) {
    record.set_activates(*next);
  }
}

void VersionGate::hear(ReplicaId replica, Protocol protocol) {
  if (protocol > context_.protocols.offered) {
    later_[replica] = protocol;
  } else {
    later_.erase(replica);
  }
}

// One peer's word is not enough, since its disk may be a stray.
std::optional<std::string> VersionGate::objection() const {
  if (context_.log.protocol() > context_.protocols.offered) {
    return unsupported(context_.log.protocol(), context_.protocols.spoken);
  }
  if (later_.empty() || is_quorum(context_.membership, [this](ReplicaId each) { return !later_.contains(each); })) {
    return std::nullopt;
  }
  return unsupported(later_.begin()->second, context_.protocols.spoken);
}

}  // namespace tieline::ledger
