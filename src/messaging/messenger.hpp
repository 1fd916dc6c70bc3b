#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/scope.hpp"
#include "messaging/calls.hpp"
#include "messaging/context.hpp"
#include "messaging/liveness.hpp"
#include "messaging/outbox.hpp"

namespace tieline::messaging {

/// How one replica talks to the centers. It alone retries, hedges and detects failures: its user calls a center,
/// gathers from many or broadcasts, and is handed only what it must serve.
class Messenger : public Context {
 public:
  struct Handlers {
    /// False while the replica is starting. Others are then told not to wait for it.
    std::function<bool()> takes_part;
    /// Whether a request about that snapshot is still of use. If not, its sender is told to catch up.
    std::function<bool(SnapshotId)> is_open;
    std::function<void(const Asked&)> serve;
    /// These two get the messages that are no part of a call.
    std::function<void(ReplicaId from, peer::RoundMessage)> from_peer;
    std::function<void(ReplicaId from, center::IntraCenterMessage)> from_sibling;
    std::function<bool()> has_work;
    /// At each tick, and as soon as another replica is known to have failed.
    Task review;
  };

  Messenger(Context context, Handlers handlers);
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;

  /// Tells everyone that this replica now takes part.
  void start();
  /// Ticks go on until there is no work, so an idle replica sleeps.
  void wake();
  [[nodiscard]] bool is_awake() const { return tick_due_at_.has_value(); }
  void receive(ReplicaId from, peer::RoundMessage message);
  void receive(ReplicaId from, center::IntraCenterMessage message);
  void tell_decided(ReplicaId replica, SnapshotId snapshot);

  Outbox outbox{*this};
  Liveness liveness{*this, outbox};
  Calls calls{*this, outbox, liveness};

 private:
  bool admits(ReplicaId sender);
  void take_probe_reply(ReplicaId from, const peer::Probe& reply);
  void serve(ReplicaId from, center::Request request);
  void schedule_tick();
  void note_running();
  void tick();
  void review();

  Handlers handlers_;
  bool started_ = false;
  std::set<ReplicaId> kept_waiting_;  ///< They have been told that it is starting.
  std::optional<Instant> tick_due_at_;
  Instant ran_at_;
  Duration idle_{};  ///< The longest time for which nothing ran, although a tick was due.
  Scope scope_{runtime};
};

}  // namespace tieline::messaging
